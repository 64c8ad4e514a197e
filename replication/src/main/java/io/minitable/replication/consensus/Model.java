package io.minitable.replication.consensus;

import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.RaftModelFactory;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.message.AppendEntriesFailureResponse;
import io.microraft.model.message.AppendEntriesRequest;
import io.microraft.model.message.AppendEntriesSuccessResponse;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import io.microraft.persistence.RestoredRaftState;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.log.GroupLog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Translates between our messages and MicroRaft's. Commands stay behind, so that its log holds none on the heap. */
final class Model {
    /** Stands for any entry that does not change the members. */
    static final Object COMMAND = "command";

    static final RaftModelFactory FACTORY = new DefaultRaftModelFactory();

    /** MicroRaft would commit on two of four voters. With a fifth that never answers, it needs three of the four. */
    private static final NodeRef ABSENT_VOTER = NodeRef.newBuilder().setId(-1).build();

    private Model() {}

    static RestoredRaftState restored(GroupLog log, long selfId) {
        GroupMembers members = log.committedMembers();
        List<LogEntry> entries = new ArrayList<>();
        for (long index = log.commitIndex() + 1; index <= log.lastIndex(); index++) {
            entries.add(entry(index, log.termAt(index), log.entry(index).members()));
        }
        return new RestoredRaftState(
                FACTORY.createRaftEndpointPersistentStateBuilder()
                        .setLocalEndpoint(new Endpoint(selfId))
                        .setVoting(Members.isVoter(members, selfId))
                        .build(),
                view(0, members),
                FACTORY.createRaftTermPersistentStateBuilder()
                        .setTerm(log.term())
                        .setVotedFor(log.votedFor() == 0 ? null : new Endpoint(log.votedFor()))
                        .build(),
                FACTORY.createSnapshotEntryBuilder()
                        .setIndex(log.commitIndex())
                        .setTerm(log.termAt(log.commitIndex()))
                        .setGroupMembersView(view(members.getIndex(), members))
                        .setSnapshotChunks(List.of())
                        .build(),
                entries);
    }

    /** A message that MicroRaft handles itself, which a refused append is not. */
    static RaftMessage incoming(long senderId, GroupMessage message) {
        Long group = message.getGroupId();
        Endpoint sender = new Endpoint(senderId);
        int term = message.getTerm();
        GroupMessage.Ballot ballot = message.getBallot();
        boolean granted = message.getBallotReply().getGranted();
        return switch (message.getContentCase()) {
            case APPEND ->
                append(message.getAppend())
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .build();
            case APPEND_REPLY ->
                FACTORY.createAppendEntriesSuccessResponseBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogIndex(message.getAppendReply().getIndex())
                        .setQuerySequenceNumber(message.getAppendReply().getReadSequence())
                        .setFlowControlSequenceNumber(message.getAppendReply().getFlowSequence())
                        .build();
            case BALLOT ->
                ballot.getPreVote()
                        ? FACTORY.createPreVoteRequestBuilder()
                                .setGroupId(group)
                                .setSender(sender)
                                .setTerm(term)
                                .setLastLogTerm(ballot.getLastTerm())
                                .setLastLogIndex(ballot.getLastIndex())
                                .build()
                        : FACTORY.createVoteRequestBuilder()
                                .setGroupId(group)
                                .setSender(sender)
                                .setTerm(term)
                                .setLastLogTerm(ballot.getLastTerm())
                                .setLastLogIndex(ballot.getLastIndex())
                                .setSticky(ballot.getSticky())
                                .build();
            case BALLOT_REPLY ->
                message.getBallotReply().getPreVote()
                        ? FACTORY.createPreVoteResponseBuilder()
                                .setGroupId(group)
                                .setSender(sender)
                                .setTerm(term)
                                .setGranted(granted)
                                .build()
                        : FACTORY.createVoteResponseBuilder()
                                .setGroupId(group)
                                .setSender(sender)
                                .setTerm(term)
                                .setGranted(granted)
                                .build();
            case TAKE_OVER ->
                FACTORY.createTriggerLeaderElectionRequestBuilder()
                        .setGroupId(group)
                        .setSender(sender)
                        .setTerm(term)
                        .setLastLogTerm(message.getTakeOver().getLastTerm())
                        .setLastLogIndex(message.getTakeOver().getLastIndex())
                        .build();
            case INQUIRY, REPORT, CONTENT_NOT_SET ->
                throw new IllegalArgumentException("not for MicroRaft: " + message);
        };
    }

    /** Any message but an append, which {@link Leadership} makes from the log. */
    static GroupMessage outgoing(RaftMessage message, GroupLog log, long appliedIndex, boolean diskFull) {
        GroupMessage.Builder out = envelope(log).setTerm(message.getTerm());
        switch (message) {
            case AppendEntriesSuccessResponse reply ->
                out.setAppendReply(GroupMessage.AppendReply.newBuilder()
                        .setMatched(true)
                        .setIndex(reply.getLastLogIndex())
                        .setReadSequence(reply.getQuerySequenceNumber())
                        .setFlowSequence(reply.getFlowControlSequenceNumber())
                        .setAppliedIndex(appliedIndex)
                        .setDiskFull(diskFull));
            case AppendEntriesFailureResponse reply ->
                out.setAppendReply(GroupMessage.AppendReply.newBuilder()
                        .setIndex(reply.getExpectedNextIndex() - 1)
                        .setHintIndex(
                                reply.getExpectedNextIndex() - 1 > log.lastIndex()
                                        ? log.lastIndex()
                                        : log.commitIndex())
                        .setAppliedIndex(appliedIndex));
            case PreVoteRequest ballot ->
                out.setBallot(GroupMessage.Ballot.newBuilder()
                        .setPreVote(true)
                        .setLastTerm(ballot.getLastLogTerm())
                        .setLastIndex(ballot.getLastLogIndex()));
            case VoteRequest ballot ->
                out.setBallot(GroupMessage.Ballot.newBuilder()
                        .setSticky(ballot.isSticky())
                        .setLastTerm(ballot.getLastLogTerm())
                        .setLastIndex(ballot.getLastLogIndex()));
            case PreVoteResponse reply ->
                out.setBallotReply(GroupMessage.BallotReply.newBuilder()
                        .setPreVote(true)
                        .setGranted(reply.isGranted())
                        .setVoterTerm(log.term()));
            case VoteResponse reply ->
                out.setBallotReply(GroupMessage.BallotReply.newBuilder()
                        .setGranted(reply.isGranted())
                        .setVoterTerm(log.term()));
            default -> throw new IllegalArgumentException("unexpected from MicroRaft: " + message);
        }
        return out.build();
    }

    static GroupMessage.Builder envelope(GroupLog log) {
        return GroupMessage.newBuilder()
                .setGroupId(log.groupId())
                .setTerm(log.term())
                .setMembersIndex(log.committedMembers().getIndex());
    }

    static long id(RaftEndpoint endpoint) {
        return ((Endpoint) endpoint).id();
    }

    private static AppendEntriesRequest.AppendEntriesRequestBuilder append(GroupMessage.Append append) {
        List<LogEntry> entries = new ArrayList<>(append.getEntriesCount());
        for (GroupEntry entry : append.getEntriesList()) {
            entries.add(entry(entry.getIndex(), entry.getTerm(), entry.hasMembers() ? entry.getMembers() : null));
        }
        return FACTORY.createAppendEntriesRequestBuilder()
                .setPreviousLogIndex(append.getPreviousIndex())
                .setPreviousLogTerm(append.getPreviousTerm())
                .setCommitIndex(append.getCommitIndex())
                .setLogEntries(entries)
                .setQuerySequenceNumber(append.getReadSequence())
                .setFlowControlSequenceNumber(append.getFlowSequence());
    }

    private static LogEntry entry(long index, int term, @Nullable GroupMembers members) {
        return FACTORY.createLogEntryBuilder()
                .setIndex(index)
                .setTerm(term)
                .setOperation(members == null ? COMMAND : new MembersChange(members))
                .build();
    }

    private static RaftGroupMembersView view(long index, GroupMembers members) {
        return FACTORY.createRaftGroupMembersViewBuilder()
                .setLogIndex(index)
                .setMembers(endpoints(Members.all(padded(members))))
                .setVotingMembers(endpoints(padded(members).getVotersList()))
                .build();
    }

    private static GroupMembers padded(GroupMembers members) {
        return members.getVotersCount() > Members.MAX_VOTERS
                ? members.toBuilder().addVoters(ABSENT_VOTER).build()
                : members;
    }

    private static List<RaftEndpoint> endpoints(List<NodeRef> nodes) {
        return nodes.stream()
                .<RaftEndpoint>map(node -> new Endpoint(node.getId()))
                .toList();
    }

    record Endpoint(long id) implements RaftEndpoint {
        @Override
        public Object getId() {
            return id;
        }
    }

    /** Never says who was removed: MicroRaft would end a node that replays its own removal, even if it was added again. */
    record MembersChange(GroupMembers members) implements UpdateRaftGroupMembersOp {
        @Override
        public Collection<RaftEndpoint> getMembers() {
            return endpoints(Members.all(padded(members)));
        }

        @Override
        public Collection<RaftEndpoint> getVotingMembers() {
            return endpoints(padded(members).getVotersList());
        }

        @Override
        public RaftEndpoint getEndpoint() {
            return new Endpoint(0);
        }

        @Override
        public MembershipChangeMode getMode() {
            return MembershipChangeMode.ADD_LEARNER;
        }
    }
}
