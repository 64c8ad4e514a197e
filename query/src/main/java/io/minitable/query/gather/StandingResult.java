package io.minitable.query.gather;

import com.google.common.collect.ImmutableMap;
import io.minitable.core.KeyRange;
import io.minitable.planner.Read;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.sql.fragment.Fragment;
import io.minitable.vector.scan.Lifetime;
import io.minitable.vector.standing.MergedGroups;
import io.minitable.vector.standing.Resolution;
import io.minitable.vector.standing.SummaryColumns;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/** What a gateway keeps of a read from one query to the next: its merged groups, and what it has learnt about how to ask for them. */
final class StandingResult {
    /** Held by a {@link Visit}, and guards all the rest. */
    final ReentrantLock lock = new ReentrantLock(true);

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

    /** Whether a sum of floats has cancelled so far that subtracting from it lost its digits. Each shard's totals are then kept apart. */
    boolean hasCancellingSums;

    @Nullable
    Copy copy;

    /** The groups of all the shards, and who has them on loan. */
    static final class Copy {
        final MergedGroups groups;
        final @Nullable SummaryColumns summaries;
        final Lifetime lifetime;
        Loan loan;

        /** The version that the groups have. Null if they are empty, or if a shard sent plain rows, as it does for {@code random()}. */
        @Nullable
        Fetch latest;

        Copy(MergedGroups groups, @Nullable SummaryColumns summaries, Lifetime lifetime, MemoryAccount memory) {
            this.lifetime = lifetime;
            this.groups = groups;
            this.summaries = summaries;
            this.loan = new Loan(memory);
        }
    }

    /** The read has the fragment that the shards were sent. The digests are of the rows that each answered from, in their order. */
    record Fetch(Read.Partial read, ImmutableMap<KeyRange, Long> digests, long watermark, long endNanos) {
        Fragment fragment() {
            return read.fragment();
        }
    }

    /** The latest fetch, if nobody is visiting and the groups take at least so many bytes. */
    Optional<Fetch> idleFetch(long leastBytes) {
        if (!lock.tryLock()) {
            return Optional.empty();
        }
        try {
            return copy == null || sizeBytes() < leastBytes ? Optional.empty() : Optional.ofNullable(copy.latest);
        } finally {
            lock.unlock();
        }
    }

    /** Its groups, if they are near the end of their lifetime. It needs no lock, and may be out of date. */
    Optional<Copy> agingCopy() {
        return Optional.ofNullable(copy).filter(groups -> groups.lifetime.wantsRenewal() && !groups.lifetime.isOver());
    }

    /** Whether it has the groups of some version, or a query is fetching them. It needs no lock, and may be out of date. */
    boolean isKeptOrUnderWay() {
        Copy groups = copy;
        return groups != null && ((groups.latest != null && !groups.lifetime.isOver()) || lock.isLocked());
    }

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
