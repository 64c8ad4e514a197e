package io.minitable.query.gather;

import io.minitable.core.KeyRange;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.tree.Table;
import io.minitable.vector.standing.MergedGroups;
import io.minitable.vector.standing.Resolution;
import io.minitable.vector.standing.SummaryColumns;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** What a gateway keeps of a read from one query to the next: its merged groups, and what it has learnt about how to ask for them. */
final class StandingResult {
    /** Held by a {@link Visit}, and guards all the rest. */
    final Lock lock = new ReentrantLock(true);

    final NamedGroups named = new NamedGroups();
    final SpotCheck.Memory spotChecks = new SpotCheck.Memory();

    /** Of the states that have quantiles, by their numbers. It is empty before the first fetch. */
    Map<Integer, Resolution> resolutions = Map.of();

    /** So many groups of a top list are cheaper to keep than its rounds have been. */
    long groupsWorthKeeping;

    /** Whether it has proved not to pay to count the values of only the leading groups. */
    boolean takesAllGroups;

    /** Whether the values of all the groups have once been too many. */
    boolean lackedRoom;

    /** After shards have sent rows, so many queries ask for rows at once. The pause doubles with each vain try. */
    int rowsPause;

    int rowsPauseLeft;

    @Nullable
    Copy copy;

    /** The groups of these shards, and who has them on loan. */
    static final class Copy {
        final List<KeyRange> parts;
        final MergedGroups groups;
        final @Nullable SummaryColumns summaries;
        Loan loan;

        /** Null if another query could not have been given the same, as with {@code random()}. */
        @Nullable
        Fetch latest;

        Copy(List<KeyRange> parts, Fragment fragment, @Nullable SummaryColumns summaries, MemoryAccount memory) {
            this.parts = parts;
            this.groups = new MergedGroups(fragment, parts.size(), summaries);
            this.summaries = summaries;
            this.loan = new Loan(memory);
        }
    }

    record Fetch(Table.Stored table, Fragment fragment, long watermark, long endNanos) {}

    void noteLackOfRoom() {
        lackedRoom = true;
        takesAllGroups = false;
        forgetGroups();
    }

    /** The next fetch will be whole. */
    void forgetGroups() {
        if (copy != null) {
            copy.loan.disown(copy.groups.sizeBytes());
            copy = null;
        }
    }

    long sizeBytes() {
        return named.sizeBytes() + spotChecks.sizeBytes() + (copy == null ? 0 : copy.groups.sizeBytes());
    }
}
