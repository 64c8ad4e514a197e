package io.minitable.sample.refresh;

import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.engine.EngineSession;
import io.minitable.engine.ResultCursor;
import io.minitable.engine.RowBatches;
import io.minitable.engine.query.PageSource;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.TimeWindow;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A few cells of counts and exact sums, in Java's heap. Planning a statement costs DuckDB more than a minute of changes
 * does, and with these a refresh is one statement that writes nothing, or none if no row has changed. DuckDB still
 * evaluates every expression: this only adds whole numbers and decimals.
 */
final class HeapCells implements Cells {
    /** Their answer then fits in a page. */
    private static final long MAX_BYTES = PageSource.PAGE_BYTES;

    private static final int CELL_BYTES = 120;
    private static final int VALUE_BYTES = 48;
    private static final int MAX_BYTES_A_CHARACTER = 3;
    private static final int MAX_DECIMAL_DIGITS = 38;
    private static final int MAX_HUGEINT_BITS = 127;

    private final KeptResults owner;
    private final CellSql sql;
    private Map<Place, Number[]> cells = new HashMap<>();
    private long bytes;

    /** A cell's group, and its exact time unless it is in the inner window. */
    private record Place(
            List<@Nullable Object> group, @Nullable Long edge) {
        Place inner() {
            return edge == null ? this : new Place(group, null);
        }

        boolean isWithin(TimeWindow window) {
            return edge == null
                    || ((!window.hasFromMicros() || edge >= window.getFromMicros())
                            && (!window.hasToMicros() || edge < window.getToMicros()));
        }
    }

    HeapCells(KeptResults owner, CellSql sql) {
        this.owner = owner;
        this.sql = sql;
    }

    /** Finishing needs the rows in DuckDB. */
    @Override
    public boolean suit(PartialQuery query) {
        return query.getFinish().isEmpty();
    }

    @Override
    public boolean add(EngineSession session, String signedRows, Reach reach) {
        long roughBytes = bytes;
        try (ResultCursor rows = session.query(sql.cellsOf(signedRows, reach))) {
            for (var row = rows.next(); row != null; row = rows.next()) {
                Place place = placeOf(row);
                Number[] totals = totalsOf(row);
                roughBytes += cells.containsKey(place) ? 0 : bytesOf(place, totals);
                if (roughBytes > MAX_BYTES) {
                    return false;
                }
                cells.merge(place, totals, HeapCells::plus);
            }
        }
        cells = merged(reach.outer(), reach.inner());
        long before = bytes;
        bytes = cells.entrySet().stream()
                .mapToLong(cell -> bytesOf(cell.getKey(), cell.getValue()))
                .sum();
        return owner.accountHeap(bytes - before);
    }

    private Place placeOf(@Nullable Object[] row) {
        int groupCount = sql.groupCount();
        Long edge = switch (sql.hasWindow() ? row[groupCount] : null) {
            case null -> null;
            case LocalDateTime time -> Micros.of(time.toInstant(ZoneOffset.UTC));
            case Object micros -> (Long) micros;
        };
        return new Place(Arrays.asList(Arrays.copyOf(row, groupCount)), edge);
    }

    private Number[] totalsOf(@Nullable Object[] row) {
        var totals = new Number[sql.totalCount()];
        // A sum of no values is NULL. Its count says so, and here it is a zero that adds to any type.
        Arrays.setAll(totals, i -> row[row.length - totals.length + i] instanceof Number total ? total : (Number) 0L);
        return totals;
    }

    private static long bytesOf(Place place, Number[] totals) {
        long size = CELL_BYTES + (long) VALUE_BYTES * (place.group.size() + totals.length);
        for (Object value : place.group) {
            size += value instanceof String text ? (long) MAX_BYTES_A_CHARACTER * text.length() : 0;
        }
        return size;
    }

    /** The cells within one window that still have rows, with one for each group of those within the other. */
    private Map<Place, Number[]> merged(TimeWindow kept, TimeWindow together) {
        Map<Place, Number[]> merged = new HashMap<>();
        cells.forEach((place, totals) -> {
            if (place.isWithin(kept)) {
                merged.merge(place.isWithin(together) ? place.inner() : place, totals, HeapCells::plus);
            }
        });
        merged.values().removeIf(totals -> totals[0].longValue() == 0);
        return merged;
    }

    private static Number[] plus(Number[] one, Number[] other) {
        var sums = new Number[one.length];
        Arrays.setAll(sums, i -> plus(one[i], other[i]));
        return sums;
    }

    private static Number plus(Number one, Number other) {
        if (one instanceof BigDecimal left && other instanceof BigDecimal right) {
            BigDecimal sum = left.add(right);
            return unlessOverflown(sum, sum.precision() > MAX_DECIMAL_DIGITS);
        }
        if (one instanceof BigInteger left && other instanceof BigInteger right) {
            BigInteger sum = left.add(right);
            return unlessOverflown(sum, sum.bitLength() > MAX_HUGEINT_BITS);
        }
        if (one instanceof Long left && other instanceof Long right) {
            return left + right;
        }
        return one instanceof Long ? other : one;
    }

    private static Number unlessOverflown(Number sum, boolean overflown) {
        if (overflown) {
            throw SqlState.NUMERIC_OUT_OF_RANGE.error("a sum is out of range");
        }
        return sum;
    }

    @Override
    public Optional<Partial> read(EngineSession session, PartialQuery query) {
        List<@Nullable Object[]> rows = new ArrayList<>();
        Map<Place, Number[]> groups = query.hasWindow() ? merged(query.getWindow(), query.getWindow()) : cells;
        groups.forEach((place, totals) -> rows.add(rowOf(place.group, totals)));
        if (rows.isEmpty() && sql.groupCount() == 0) {
            rows.add(rowOf(List.of(), totalsOf(new Object[sql.totalCount()])));
        }
        return Optional.of(new Partial.Ready(RowBatches.of(sql.resultTypes(), rows)));
    }

    private @Nullable Object[] rowOf(List<@Nullable Object> group, Number[] totals) {
        List<@Nullable Object> row = new ArrayList<>(group);
        sql.exactResults().forEach(result -> row.add(result.of(totals)));
        return row.toArray();
    }

    @Override
    public long bytes() {
        return bytes;
    }

    @Override
    public void drop() {
        boolean _ = owner.accountHeap(-bytes);
    }
}
