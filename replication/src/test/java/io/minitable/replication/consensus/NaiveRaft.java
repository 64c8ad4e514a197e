package io.minitable.replication.consensus;

import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupMembers;
import io.minitable.protocol.NodeRef;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;

/**
 * The twin of {@link Raft}: the rules of the paper, with no timers, sessions or flow control. It is given the same
 * messages, and is told when to stand. It sees each sender's true term, where the core has only generations.
 */
final class NaiveRaft {
    private final long id;
    private final int mark;
    List<GroupEntry> entries;
    int term;
    long votedFor;
    long commitIndex;
    long syncedIndex;
    boolean leads;

    /** The core forgets a match that a follower then refuses, and so may commit later. */
    boolean wasRefused;

    private final Set<Long> votes = new HashSet<>();
    private final Map<Long, Long> matches = new HashMap<>();
    private final Map<Long, List<CoreNode.Batch>> heard = new HashMap<>();

    NaiveRaft(long id, ListLog log) {
        this.id = id;
        this.mark = log.mark;
        this.entries = new ArrayList<>(log.entries);
        this.term = log.term();
        this.votedFor = log.votedFor();
        this.commitIndex = log.commitIndex();
    }

    void stand() {
        enter(term + 1);
        votedFor = id;
        votes.add(id);
    }

    boolean isElected() {
        return majority(voter -> votes.contains(voter) ? 1 : 0) == 1;
    }

    void lead() {
        leads = true;
        append(GroupEntry.getDefaultInstance());
    }

    void append(GroupEntry content) {
        entries.add(content.toBuilder()
                .setIndex(entries.size() + 1)
                .setTerm(Terms.marked(term, mark))
                .build());
        matches.keySet().removeIf(member -> !Members.isMember(members(), member));
    }

    void hear(CoreNode.Batch batch) {
        heard.computeIfAbsent(batch.from(), _ -> new ArrayList<>()).add(batch);
    }

    void receive(long from, Message message) {
        switch (message) {
            case Message.Append append -> receive(append);
            case Message.Ack ack
            when leads && ack.term() == term && Members.isMember(members(), from) -> {
                wasRefused |= !ack.matched();
                if (ack.matched()) {
                    matches.merge(from, ack.index(), Math::max);
                    commit();
                }
            }
            case Message.Ballot ballot
            when !ballot.preVote() -> {
                enter(ballot.term());
                long lastTerm = entries.getLast().getTerm();
                boolean complete = ballot.lastTerm() > lastTerm
                        || (ballot.lastTerm() == lastTerm && ballot.lastIndex() >= entries.size());
                votedFor = ballot.term() == term && votedFor == 0 && complete ? from : votedFor;
            }
            case Message.Vote vote when !vote.granted() -> enter(vote.term());
            case Message.Vote vote when !vote.preVote() && vote.term() == term -> votes.add(from);
            default -> {}
        }
    }

    private void receive(Message.Append append) {
        enter(append.term());
        int index = (int) append.previousIndex();
        if (append.term() < term
                || index > entries.size()
                || entries.get(index - 1).getTerm() != append.previousTerm()) {
            return;
        }
        for (GroupEntry entry : append.entries()) {
            if (index < entries.size() && !entries.get(index).equals(entry)) {
                entries = new ArrayList<>(entries.subList(0, index));
            }
            if (index++ == entries.size()) {
                commitIndex =
                        Math.max(commitIndex, entry.hasMembers() ? members().getIndex() : 0);
                entries.add(entry);
            }
        }
        commitIndex = Math.max(commitIndex, Math.min(append.commitIndex(), index));
    }

    void commit() {
        long index = majority(voter -> voter == id ? syncedIndex : matches.getOrDefault(voter, 0L));
        if (leads
                && index > commitIndex
                && Terms.number(entries.get((int) index - 1).getTerm()) == term) {
            commitIndex = index;
        }
    }

    /** What most voters are known to have said before they had left this term. */
    long saidInTime(long own, ToLongFunction<CoreNode.Batch> said) {
        return majority(voter -> voter == id
                ? own
                : heard.getOrDefault(voter, List.of()).stream()
                        .filter(batch -> batch.senderTerm() <= term)
                        .mapToLong(said)
                        .max()
                        .orElse(0));
    }

    /** In the middle of a move it takes a majority of the old voters and one of the new, as in the paper's joint consensus. */
    private long majority(ToLongFunction<Long> value) {
        List<Long> voters =
                members().getVotersList().stream().map(NodeRef::getId).toList();
        List<Long> staying = members().getStayingIdsList();
        return staying.isEmpty()
                ? majority(voters, value)
                : voters.stream()
                        .filter(end -> !staying.contains(end))
                        .mapToLong(end -> majority(List.of(staying.getFirst(), staying.getLast(), end), value))
                        .min()
                        .orElseThrow();
    }

    private static long majority(List<Long> voters, ToLongFunction<Long> value) {
        long[] sorted = voters.stream().mapToLong(value).sorted().toArray();
        return sorted[(sorted.length - 1) / 2];
    }

    private GroupMembers members() {
        return entries.reversed().stream()
                .filter(GroupEntry::hasMembers)
                .findFirst()
                .orElseThrow()
                .getMembers();
    }

    private void enter(int newTerm) {
        if (newTerm > term) {
            term = newTerm;
            votedFor = 0;
            leads = false;
            wasRefused = false;
            votes.clear();
            matches.clear();
        }
    }
}
