package io.minitable.lab.sim.history;

import static java.util.Objects.requireNonNull;

import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.Rate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Commits only move money, so wherever whole tables were read at one timestamp, their books balance.
 *
 * <ul>
 *   <li>The accounts add up to zero. A missing row has the balance zero.
 *   <li>One account, the mirror, names a table of reserves, and has the sum of that table's balances. A later table has the sum zero.
 *   <li>Nobody reads the reserves that a reload has replaced beside the mirror that it wrote.
 * </ul>
 *
 * <p>After a disaster, the books may be wrong only if a report covers one of their writes that had begun.
 */
public final class ConservedSums {
    public static final Key MIRROR = Key.of(0L);

    /**
     * What a row says. Its value names its write, which names this.
     *
     * @param reservesId only for the mirror
     * @param replacedId only for a mirror that a reload wrote: the table whose rows it replaced
     */
    public record Entry(long balance, long reservesId, long replacedId) {
        private static final Entry NONE = new Entry(0, 0, 0);

        public static Entry of(long balance) {
            return new Entry(balance, 0, 0);
        }
    }

    private record Use(long at, long tableId) {}

    /** What was read of one table at one timestamp. */
    private static final class Page {
        final KeyRangeMap<Boolean> covered = new KeyRangeMap<>();
        final Map<Key, Version> rows = new TreeMap<>();
        long answeredNanos;

        void add(SampleRead read) {
            covered.put(read.keys(), true);
            read.rows().forEach((key, versions) -> rows.put(key, versions.getFirst()));
            answeredNanos = Math.max(answeredNanos, read.answeredNanos());
        }

        boolean isWhole() {
            return covered.gaps(KeyRange.ALL).isEmpty();
        }
    }

    private final Map<Long, Entry> entries = new HashMap<>();
    private final List<Attempt> writes = new ArrayList<>();
    private final Set<Long> reservesIds = new TreeSet<>();
    private final Set<Use> uses = new HashSet<>();
    private long accountsId;
    private long openedAt = Long.MAX_VALUE;
    private long closedNanos = Long.MAX_VALUE;

    /** Begins books, whose tables are all empty at this timestamp. */
    public void open(long accountsTableId, long timestamp) {
        writes.clear();
        uses.clear();
        accountsId = accountsTableId;
        openedAt = timestamp;
        closedNanos = Long.MAX_VALUE;
    }

    /** From this instant on, the tables may be written like any others. */
    public void close(long nowNanos) {
        closedNanos = Math.min(closedNanos, nowNanos);
    }

    public void book(Attempt write, Entry entry) {
        writes.add(write);
        if (write.value() != 0) {
            entries.put(write.value(), entry);
        }
        if (entry.reservesId() != 0) {
            reservesIds.add(entry.reservesId());
        }
    }

    public Entry entryOf(Version row) {
        return row.exists() ? requireNonNull(entries.get(row.value()), "a row that was not booked") : Entry.NONE;
    }

    /** Records that a query at this timestamp would have taken this table for the one of its name. */
    public void noteUse(long at, long tableId) {
        uses.add(new Use(at, tableId));
    }

    /** Tells the counter of each sum that it has checked. */
    void check(List<SampleRead> reads, Consumer<String> counter) {
        Map<Long, Map<Long, Page>> pages = new TreeMap<>();
        for (SampleRead read : reads) {
            if (read.sample().rate().equals(Rate.WHOLE)
                    && read.at() >= openedAt
                    && read.answeredNanos() < closedNanos
                    && (read.tableId() == accountsId || reservesIds.contains(read.tableId()))) {
                pages.computeIfAbsent(read.at(), _ -> new TreeMap<>())
                        .computeIfAbsent(read.tableId(), _ -> new Page())
                        .add(read);
            }
        }
        pages.forEach((at, tables) -> {
            tables.values().removeIf(page -> !page.isWhole());
            Page accounts = tables.remove(accountsId);
            if (accounts != null) {
                counter.accept(require(sum(accounts) == 0, "the accounts do not add up", at, accounts, accounts));
                tables.forEach((id, reserves) -> counter.accept(checkReserves(at, id, accounts, reserves)));
            }
        });
    }

    private String checkReserves(long at, long id, Page accounts, Page reserves) {
        Entry mirror = entryOf(accounts.rows.getOrDefault(MIRROR, Version.ABSENT));
        boolean isRight = id < mirror.reservesId()
                ? id != mirror.replacedId() || !uses.contains(new Use(at, id))
                : sum(reserves) == (id == mirror.reservesId() ? mirror.balance() : 0);
        return require(isRight, "the reserves " + id + " do not match " + mirror, at, accounts, reserves)
                + " across tables";
    }

    private String require(boolean isRight, String breach, long at, Page accounts, Page wrong) {
        long answeredNanos = Math.max(accounts.answeredNanos, wrong.answeredNanos);
        if (isRight) {
            return "balanced";
        }
        if (writes.stream()
                .anyMatch(write -> write.outcome == Attempt.Outcome.APPLIED
                        && write.invokedNanos <= answeredNanos
                        && write.key.mayBeLost(write))) {
            return "reported";
        }
        throw new BrokenPromise("at %d %s: the sum is %d (read at %d)\n  %s"
                .formatted(at, breach, sum(wrong), answeredNanos, wrong.rows));
    }

    private long sum(Page page) {
        return page.rows.values().stream()
                .mapToLong(row -> entryOf(row).balance())
                .sum();
    }
}
