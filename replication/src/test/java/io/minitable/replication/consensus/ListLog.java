package io.minitable.replication.consensus;

import static com.google.common.base.Preconditions.checkState;

import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.GroupMembers;
import java.util.ArrayList;
import java.util.List;

/** A log in a list, with a second list for its disk. The first entry is the base. */
final class ListLog implements RaftLog {
    final List<GroupEntry> entries = new ArrayList<>();
    final int mark;
    List<GroupEntry> syncedEntries;
    private int term = 1;
    private long votedFor;
    private int syncedTerm;
    private long syncedVote;
    private long commitIndex = 1;

    ListLog(GroupMembers founders, int mark) {
        this.mark = mark;
        entries.add(GroupEntry.newBuilder()
                .setIndex(1)
                .setTerm(1)
                .setMembers(founders)
                .build());
        sync();
    }

    void sync() {
        syncedEntries = List.copyOf(entries);
        syncedTerm = term;
        syncedVote = votedFor;
    }

    void crash() {
        entries.clear();
        entries.addAll(syncedEntries);
        term = syncedTerm;
        votedFor = syncedVote;
        commitIndex = Math.max(1, membersAt(effectiveMembers().getIndex() - 1).getIndex());
    }

    List<GroupEntry> between(long afterIndex, long throughIndex) {
        return List.copyOf(entries.subList((int) afterIndex, (int) throughIndex));
    }

    @Override
    public int term() {
        return term;
    }

    @Override
    public long votedFor() {
        return votedFor;
    }

    @Override
    public void vote(int newTerm, long nodeId) {
        term = newTerm;
        votedFor = nodeId;
    }

    @Override
    public long baseIndex() {
        return 1;
    }

    @Override
    public long commitIndex() {
        return commitIndex;
    }

    @Override
    public long lastIndex() {
        return entries.size();
    }

    @Override
    public long markTerm() {
        return Terms.marked(term, mark);
    }

    @Override
    public long termAt(long index) {
        return entries.get((int) index - 1).getTerm();
    }

    @Override
    public boolean matches(long index, long expectedTerm) {
        return index <= lastIndex() && termAt(index) == expectedTerm;
    }

    @Override
    public void append(GroupEntry entry) {
        checkState(entry.getIndex() > commitIndex, "a committed entry is replaced");
        entries.subList((int) entry.getIndex() - 1, entries.size()).clear();
        if (entry.hasMembers()) {
            commit(effectiveMembers().getIndex());
        }
        entries.add(entry);
    }

    @Override
    public void commit(long index) {
        commitIndex = Math.max(commitIndex, Math.min(index, lastIndex()));
    }

    @Override
    public GroupMembers committedMembers() {
        return membersAt(commitIndex);
    }

    @Override
    public GroupMembers effectiveMembers() {
        return membersAt(lastIndex());
    }

    private GroupMembers membersAt(long index) {
        for (long at = index; at > 1; at--) {
            if (entries.get((int) at - 1).hasMembers()) {
                return entries.get((int) at - 1).getMembers();
            }
        }
        return entries.getFirst().getMembers();
    }

    @Override
    public long syncedIndex() {
        int index = Math.min(entries.size(), syncedEntries.size());
        while (entries.get(index - 1).getTerm() != syncedEntries.get(index - 1).getTerm()) {
            index--;
        }
        return index;
    }

    @Override
    public boolean isStateSynced() {
        return term == syncedTerm && votedFor == syncedVote;
    }

    /** Short appends, so that an entry of an old term can be acknowledged by itself. */
    @Override
    public long appendLimit(long previousIndex) {
        return previousIndex + 1;
    }
}
