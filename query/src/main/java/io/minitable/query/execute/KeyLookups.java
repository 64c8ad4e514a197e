package io.minitable.query.execute;

import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.query.fetch.SourceReader;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.lookup.Lookup;
import io.minitable.sql.lookup.WantedKeys;
import io.minitable.sql.rewrite.KeyRanges;
import io.minitable.sql.rewrite.KeySelection;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Limit;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Table;
import io.minitable.vector.heap.Claimant;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the {@linkplain Lookup lookups} of one exact query, the cheapest first, so that it reads only the keys that its joins can use. A
 * lookup that asks for too many is given up, and its table is scanned.
 *
 * <p>The lookups and the query must read one snapshot, and that is taken before the keys are known. Pinning a large table whole would
 * cost more than the query. So there the lookups first run without a snapshot, to guess which tablets to pin.
 */
final class KeyLookups {
    /** A lookup's cost is counted in rows of its query, each of which may ask for one key. Scanning a range costs more. */
    private static final int RANGE_COST = 10;

    /** What any lookup may cost, since a table in one tablet may be tiny. */
    private static final int LEAST_BUDGET = 5_000;

    private static final int BUDGET_FOR_A_TABLET = 50_000;
    private static final int MOST_BUDGET = 1_000_000;
    private static final long MAX_KEY_BYTES = 32 << 20;
    private static final int RANGE_OVERHEAD_BYTES = 150;
    private static final int MAX_RUNS = 8;
    private static final int MAX_TABLETS_PINNED_BLINDLY = 32;

    private final BoundQuery query;
    private final SourceReader source;
    private final Runner runner;
    private final boolean mayNarrow;

    /** A query is attempted again if a write has made the guess wrong. It then pins all that it could need. */
    private boolean hasGuessed;

    /** Starts a query on some keys of the source. */
    interface Runner {
        QueryResult start(BoundQuery query, Map<Scan, KeySelection> keys, QueryContext context);
    }

    KeyLookups(BoundQuery query, SourceReader source, Runner runner) {
        this.query = query;
        this.source = source;
        this.runner = runner;
        this.mayNarrow = WantedKeys.mayNarrow(query.relation());
    }

    /** Gives the reader the wanted keys, and a context whose snapshot they are right for. */
    Answer read(QueryContext context, BiFunction<Map<Scan, KeySelection>, QueryContext, Answer> reader) {
        boolean isFixed =
                context.snapshot() != null || context.settings().readAt().isPresent();
        if (isFixed || !readsTables()) {
            return reader.apply(keys(context), context);
        }
        try (BlockSnapshot snapshot = pin(OptionalLong.empty(), context)) {
            QueryContext pinned = context.readingFrom(snapshot);
            return reader.apply(keys(pinned), pinned);
        }
    }

    /** Whether some lookup reads a stored table. */
    boolean readsTables() {
        return mayNarrow
                && new WantedKeys(query)
                        .lookups().stream()
                                .anyMatch(lookup -> !storedScans(lookup.query()).isEmpty());
    }

    /** A snapshot for the lookups and the query. */
    BlockSnapshot pin(OptionalLong readAt, QueryContext context) {
        var wanted = new WantedKeys(query);
        if (!hasGuessed
                && context.snapshot() == null
                && !wanted.lookups().isEmpty()
                && tabletsOf(query.relation(), wanted, context) > MAX_TABLETS_PINNED_BLINDLY) {
            hasGuessed = true;
            Map<Scan, KeySelection> read = narrow(wanted, Effort.FULL, context);
            wanted.byScan().forEach(read::putIfAbsent);
            return source.pin(read, readAt, context.cancellation());
        }
        return source.pin(wanted.byScan(), readAt, context.cancellation());
    }

    /** The keys that the query needs of the context's snapshot. A scan that is left out needs those of its own conditions. */
    Map<Scan, KeySelection> keys(QueryContext context) {
        return keys(Effort.FULL, context);
    }

    /**
     * What lookups may cost.
     *
     * @param mayRead the test for the keys that they read
     * @param vain if given, they only serve a choice that a panel waits for, and so get no more than the least budget
     */
    record Effort(
            BiPredicate<Table.Stored, List<KeyRange>> mayRead,
            @Nullable VainLookups vain) {
        static final Effort FULL = new Effort((_, _) -> true, null);
    }

    Map<Scan, KeySelection> keys(Effort effort, QueryContext context) {
        if (!mayNarrow) {
            return Map.of();
        }
        var wanted = new WantedKeys(query);
        var _ = narrow(wanted, effort, context);
        return wanted.byScan();
    }

    /** Returns the keys that the lookups themselves have read. */
    private Map<Scan, KeySelection> narrow(WantedKeys wanted, Effort effort, QueryContext context) {
        Map<Scan, KeySelection> read = new LinkedHashMap<>();
        Set<Lookup> givenUp = new HashSet<>();
        for (int run = 0; run < MAX_RUNS; run++) {
            Lookup next = wanted.lookups().stream()
                    .filter(lookup -> !givenUp.contains(lookup)
                            && tabletsOf(lookup.query(), wanted, context)
                                    <= tabletsOf(lookup.target(), wanted, context) + 1
                            && Trees.scans(lookup.query()).stream()
                                    .allMatch(scan -> !(scan.table() instanceof Table.Stored table)
                                            || effort.mayRead.test(
                                                    table, wanted.of(scan).ranges())))
                    .min(Comparator.<Lookup>comparingLong(
                                    lookup -> wholeTablesOf(lookup, wanted).count())
                            .thenComparingInt(lookup -> tabletsOf(lookup.query(), wanted, context)))
                    .orElse(null);
            if (next == null) {
                break;
            }
            List<Scan> suppliers = storedScans(next.query());
            suppliers.forEach(scan -> read.putIfAbsent(scan, wanted.of(scan)));
            givenUp.add(next);
            askedBy(next, effort, wanted, context).ifPresent(asked -> {
                wanted.narrow(next, asked);
                // Those that read the narrowed table are worth another try, but for the way back to tables that have
                // proved small.
                givenUp.removeIf(lookup -> Trees.scans(lookup.query()).contains(next.target()));
                wanted.lookups().stream()
                        .filter(lookup -> suppliers.contains(lookup.target())
                                && Trees.scans(lookup.query()).contains(next.target()))
                        .forEach(givenUp::add);
            });
        }
        return read;
    }

    private static List<Scan> storedScans(Relation rows) {
        return Trees.scans(rows).stream()
                .filter(scan -> scan.table() instanceof Table.Stored)
                .toList();
    }

    private static Stream<Table.Stored> wholeTablesOf(Lookup lookup, WantedKeys wanted) {
        return storedScans(lookup.query()).stream()
                .filter(scan -> wanted.of(scan).ranges().equals(KeySelection.ALL.ranges()))
                .map(scan -> (Table.Stored) scan.table());
    }

    /** Of its largest scan, as far as the gateway knows the tablets. */
    private int tabletsOf(Relation part, WantedKeys wanted, QueryContext context) {
        return Trees.scans(part).stream()
                .mapToInt(scan -> scan.table() instanceof Table.Stored table
                        ? source.tabletsFilledBy(table, wanted.of(scan).ranges(), false, context.cancellation())
                        : 0)
                .max()
                .orElse(0);
    }

    private Optional<KeySelection> askedBy(Lookup lookup, Effort effort, WantedKeys wanted, QueryContext context) {
        try {
            if (effort.vain != null) {
                return effort.vain.unlessVain(
                        Objects.hash(
                                lookup.query(),
                                lookup.target(),
                                Trees.scans(lookup.query()).stream()
                                        .map(scan -> wanted.of(scan).ranges())
                                        .toList()),
                        () -> askedBy(lookup, LEAST_BUDGET, wanted, context),
                        context.cancellation());
            }
            return askedBy(lookup, LEAST_BUDGET, wanted, context).or(() -> {
                requireScannable(lookup.query(), wanted, context);
                long tablets = source.tabletsFilledBy(
                        (Table.Stored) lookup.target().table(),
                        wanted.of(lookup.target()).ranges(),
                        true,
                        context.cancellation());
                return tablets > 1
                        ? askedBy(lookup, Math.min(tablets * BUDGET_FOR_A_TABLET, MOST_BUDGET), wanted, context)
                        : Optional.empty();
            });
        } catch (MinitableException failure) {
            // A lookup may meet a row that the query never computes with. If the query does, the error comes again.
            if (failure.state().code().matches("(2|0A|54).*")) {
                return Optional.empty();
            }
            throw failure;
        }
    }

    /** A lookup's budget is a LIMIT, which the limit on scans would let pass. The query itself would be refused for the same scan. */
    private void requireScannable(Relation rows, WantedKeys wanted, QueryContext context) {
        if (!context.settings().allowLargeScans() && !Trees.contains(rows, Limit.class::isInstance)) {
            storedScans(rows)
                    .forEach(scan -> source.requireScannable(
                            (Table.Stored) scan.table(), wanted.of(scan).ranges(), context.cancellation()));
        }
    }

    private Optional<KeySelection> askedBy(Lookup lookup, long budget, WantedKeys wanted, QueryContext context) {
        var firstRows = new BoundQuery(new Limit(lookup.query(), budget + 1, 0), List.of(), query.variables());
        Set<KeyRange> ranges = new HashSet<>();
        boolean isPoints = true;
        long bytes = 0;
        int count = 0;
        try (QueryResult rows = runner.start(firstRows, wanted.byScan(), context.at(null))) {
            for (@Nullable Object[] row = rows.next(); row != null; row = rows.next()) {
                KeySelection keys = lookup.keysOf(row);
                isPoints &= keys.isPoints();
                for (KeyRange range : keys.ranges()) {
                    long moreBytes = ranges.add(range)
                            ? RANGE_OVERHEAD_BYTES + 2L * range.start().bytes().length
                            : 0;
                    if (!Claimant.mayGrow(bytes, moreBytes)) {
                        throw SqlState.OUT_OF_MEMORY.error(
                                "the gateway has no memory left for the keys of a join",
                                "Try again, or use another gateway.");
                    }
                    bytes += moreBytes;
                }
                if (++count + (isPoints ? 0 : RANGE_COST * ranges.size()) > budget
                        || ranges.size() > KeySelection.MAX_RANGES
                        || bytes > MAX_KEY_BYTES) {
                    return Optional.empty();
                }
            }
        }
        return Optional.of(new KeySelection(KeyRanges.union(ranges), isPoints, 0, List.of()));
    }
}
