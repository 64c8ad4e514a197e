package io.minitable.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.protocol.GroupBeat;
import io.minitable.protocol.GroupEntry;
import io.minitable.simulation.Patch;
import java.io.IOException;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

/** The core against its twin and in its model, and those two against planted bugs. */
class RaftTest {
    private static final int SEEDS = 300;

    @Test
    void theCoreAgreesWithItsTwin() {
        List<GroupEntry> committed = TwinRun.run(SEEDS);

        assertThat(committed).anyMatch(entry -> entry.getMembers().getVotersCount() == 4);
        assertThat(committed).anyMatch(entry -> entry.getMembers().getStayingIdsCount() == 2);
        assertThat(committed).anyMatch(entry -> Terms.number(entry.getTerm()) > 8);
    }

    @ParameterizedTest
    @EnumSource
    void noOrderOfEventsBreaksAPromise(RaftModel.Budget budget) {
        assertThat(RaftModel.explore(budget)).isGreaterThan(1_000);
    }

    @Test
    void aFollowerKeepsWhatItCommittedFromALeaderOfAnotherHistory() {
        CoreNode follower = new CoreNode(1, CoreNode.voters(1, 2, 3), new SplittableRandom(1));
        Session leader = follower.hear(new CoreNode.Batch(2, 1, GroupBeat.getDefaultInstance(), List.of(), 0));
        for (int term = 2; term <= 3; term++) {
            GroupEntry entry = GroupEntry.newBuilder().setIndex(2).setTerm(term).build();
            follower.raft.receive(leader, new Message.Append(term, 1, 1, 1, 2, true, List.of(entry)));
        }
        follower.raft.receive(leader, new Message.Append(3, 1, 1, 1, 2, true, List.of()));
        follower.sync();

        assertThat(follower.log.termAt(2)).isEqualTo(2);
        assertThat(follower.raft.leaderId()).isZero();
        assertThat(follower.emit()).isEmpty();
    }

    @Test
    void aFollowerThatRefusesItsVoteForAShorterLogStandsAtItsNextTick() {
        CoreNode follower = new CoreNode(1, CoreNode.voters(1, 2, 3), new SplittableRandom(1));
        Session leader = follower.hear(new CoreNode.Batch(2, 1, GroupBeat.getDefaultInstance(), List.of(), 0));
        Session rival = follower.hear(new CoreNode.Batch(3, 1, GroupBeat.getDefaultInstance(), List.of(), 0));
        GroupEntry entry = GroupEntry.newBuilder().setIndex(2).setTerm(2).build();
        follower.raft.receive(leader, new Message.Append(2, 1, 1, 1, 1, true, List.of(entry)));
        follower.raft.receive(rival, new Message.Ballot(3, 1, false, false, 1, 1));
        follower.sync();

        follower.raft.tick();

        assertThat(follower.emit())
                .flatMap(CoreNode.Batch::messages)
                .contains(new Message.Vote(3, false, false), new Message.Ballot(4, 1, true, true, 2, 2));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            Leader   # if (index >= firstIndex)                     # if (true)                              # commits
            Leader   # majority(log.syncedIndex(),                  # majority(log.lastIndex(),              # commits
            Leader   # 2 * count > totalWeight                      # 2 * count >= totalWeight               # commits|too early
            Leader   # count += follower.voter &&                   # count +=                               # commits|too early
            Follower # Math.min(matchedIndex, log.syncedIndex())    # matchedIndex                           # before its entries
            Follower # Math.min(append.commitIndex(), endIndex)     # append.commitIndex()                   # commits
            Raft     # && candidate.preVote() == vote.preVote()     # ''                                     # lacks the votes
            Raft     # && log.isStateSynced()                       # ''                                     # before the term
            Raft     # (log.votedFor() == 0 && isAsComplete(ballot)) # log.votedFor() == 0                   # votes differ
            Contacts # generation++;                                # ''                                     # too early
            """)
    void theTwinCatches(String name, String right, String wrong, String complaint, @TempDir Path folder)
            throws IOException {
        try (URLClassLoader planted = new Patch("replication.consensus." + name, right, wrong).plant(folder)) {
            assertThatThrownBy(() -> planted.loadClass(TwinRun.class.getName())
                            .getMethod("run", int.class)
                            .invoke(null, SEEDS))
                    .rootCause()
                    .hasMessageFindingMatch(complaint);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            ELECTIONS           # Raft     # (log.votedFor() == 0 && isAsComplete(ballot))  # isAsComplete(ballot) # two leaders
            A_WRITE_AND_A_CRASH # Follower # Math.min(matchedIndex, log.syncedIndex())      # matchedIndex         # lacks a committed
            A_READ              # Contacts # generation++;                                  # ''                   # stale read
            A_READ              # Leader   # majority(Long.MAX_VALUE, Progress::echo)       # Long.MAX_VALUE       # stale read
            A_CLOSED_TIME       # Contacts # generation++;                                  # ''                   # below a closed time
            A_CLOSED_TIME       # Quorum   # count > totalWeight / 2                        # count > 0            # below a closed time
            CHANGES_OF_MEMBERS  # Leader   # 2 * count > totalWeight                        # 2 * count >= totalWeight # two histories|lacks a committed
            """)
    void theModelCatches(String budget, String name, String right, String wrong, String complaint, @TempDir Path folder)
            throws IOException, ReflectiveOperationException {
        try (URLClassLoader planted = new Patch("replication.consensus." + name, right, wrong).plant(folder)) {
            Class<?> budgets = planted.loadClass(RaftModel.Budget.class.getName());
            Object chosen = budgets.getField(budget).get(null);
            assertThatThrownBy(() -> planted.loadClass(RaftModel.class.getName())
                            .getMethod("explore", budgets)
                            .invoke(null, chosen))
                    .rootCause()
                    .hasMessageFindingMatch(complaint);
        }
    }
}
