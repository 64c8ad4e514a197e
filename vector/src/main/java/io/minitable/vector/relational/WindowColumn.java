package io.minitable.vector.relational;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Window;
import io.minitable.types.SqlType;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.scan.Tally;
import io.minitable.vector.scan.Unsupported;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A window function that depends on the order of its rows. A partition with any change is computed anew. */
final class WindowColumn extends ComputedColumn {
    private final Partitions partitions;
    private final List<Node> operands;
    private final Function<Partitions.Layout, Column> function;

    private final @Nullable Rank rank;

    private WindowColumn(
            SqlType type,
            Partitions partitions,
            List<Node> operands,
            Function<Partitions.Layout, Column> function,
            @Nullable Rank rank) {
        super(partitions.flow, type, listOf(operands, partitions));
        this.partitions = partitions;
        this.operands = operands;
        this.function = function;
        this.rank = rank;
    }

    static WindowColumn of(Rank rank, Partitions partitions) {
        return partitions.flow.shared(
                WindowColumn.class,
                List.of(rank, partitions),
                () -> new WindowColumn(SqlType.BIGINT, partitions, List.of(), numbers(SqlType.BIGINT, rank::at), rank));
    }

    @Override
    ColumnNode knownBelow(long ceiling) {
        return rank == null ? this : CappedRank.of(rank, partitions, ceiling);
    }

    /**
     * The column of a window. Beyond the partition, {@code lag} and {@code lead} give NULL whatever their default.
     *
     * @param argument its first, which is NULL where its filter fails
     */
    static ColumnNode of(Window window, Partitions partitions, ColumnNode argument) {
        Aggregate call = window.function();
        if (call.distinct() || !call.order().isEmpty()) {
            throw new Unsupported("window");
        }
        List<OrderKey> extreme = switch (call.name()) {
            case "min", "bool_and", "every" -> List.of(OrderKey.of(argument, false, false));
            case "max", "bool_or" -> List.of(OrderKey.of(argument, true, false));
            default -> List.of();
        };
        List<Scalar> parameters = call.arguments().stream().skip(1).limit(1).toList();
        return partitions.flow.shared(
                WindowColumn.class,
                List.of(
                        call.name(),
                        parameters,
                        call.type(),
                        Optional.ofNullable(window.frame()),
                        partitions,
                        argument),
                () -> new WindowColumn(
                        call.type(),
                        partitions,
                        listOf(OrderKey.nodesOf(extreme), argument),
                        functionOf(window, argument, extreme),
                        null));
    }

    private static Function<Partitions.Layout, Column> functionOf(
            Window window, ColumnNode argument, List<OrderKey> extreme) {
        Aggregate call = window.function();
        List<Scalar> arguments = call.arguments();
        return switch (call.name()) {
            case "percent_rank" ->
                numbers(
                        call.type(),
                        at -> share(at.peerStart - at.partitionStart, Math.max(1, at.partitionSize() - 1)));
            case "cume_dist" -> numbers(call.type(), at -> share(at.peerEnd - at.partitionStart, at.partitionSize()));
            case "ntile" -> {
                long tiles = WindowFrame.countOf(arguments.getFirst(), 1);
                yield numbers(call.type(), at -> tile(at.place - at.partitionStart, at.partitionSize(), tiles));
            }
            case "lag", "lead" -> {
                long rows = arguments.size() == 1 ? 1 : WindowFrame.countOf(arguments.get(1), 0);
                long offset = call.name().equals("lag") ? -rows : rows;
                yield picked(
                        argument,
                        new WindowFrame(at -> at.partitionStart, at -> at.partitionEnd),
                        at -> at.place + offset);
            }
            default -> overFrame(call, WindowFrame.of(window.frame()), argument, extreme);
        };
    }

    private static Function<Partitions.Layout, Column> overFrame(
            Aggregate call, WindowFrame frame, ColumnNode argument, List<OrderKey> extreme) {
        var totals = new FrameTotals(frame, argument.flow);
        Tally.Kind kind = TalliedColumn.kindOf(call, argument.type).orElse(null);
        if (!extreme.isEmpty()) {
            return layout -> extremes(layout, frame, extreme);
        } else if (kind == Tally.Kind.COUNT) {
            return layout -> Column.ofNumbers(
                    call.type(), layout.rows().length, totals.counts(layout, argument.at(layout.rows())), null);
        } else if (kind == Tally.Kind.SUM) {
            return layout ->
                    totals.sums(layout, argument.at(layout.rows()), call.name().equals("avg"), call.type());
        }
        return switch (call.name()) {
            case "first_value" -> picked(argument, frame, frame.start()::applyAsInt);
            case "last_value" -> picked(argument, frame, at -> frame.end().applyAsInt(at) - 1L);
            case "nth_value" -> {
                long number = WindowFrame.countOf(call.arguments().getLast(), 1);
                yield picked(argument, frame, at -> frame.start().applyAsInt(at) + number - 1);
            }
            default -> throw new Unsupported("window");
        };
    }

    private static Function<Partitions.Layout, Column> numbers(SqlType type, ToLongFunction<WindowCursor> number) {
        return layout -> Column.ofNumbers(type, layout.rows().length, WindowCursor.map(layout, number), null);
    }

    private static long share(int part, int whole) {
        return Double.doubleToRawLongBits((double) part / whole);
    }

    /** The first tiles have one row more than the others. */
    private static long tile(int row, int rowCount, long tiles) {
        long size = rowCount / tiles;
        long larger = rowCount % tiles;
        return 1 + (row < larger * (size + 1) ? row / (size + 1) : (row - larger) / size);
    }

    /** The argument at some place, or NULL if that is outside the frame. */
    private static Function<Partitions.Layout, Column> picked(
            ColumnNode argument, WindowFrame frame, ToLongFunction<WindowCursor> wanted) {
        return layout -> {
            int[] places = Heap.ints(layout.rows().length);
            for (var at = new WindowCursor(layout); at.advance(); ) {
                long place = wanted.applyAsLong(at);
                boolean isInside = place >= frame.start().applyAsInt(at)
                        && place < frame.end().applyAsInt(at);
                places[at.place] = isInside ? (int) place : RowMap.NONE;
            }
            return argument.at(layout.rows()).take(places, places.length);
        };
    }

    /** The value in each frame that sorts first. A queue holds the places that no later one beats, so the best is at its head. */
    private static Column extremes(Partitions.Layout layout, WindowFrame frame, List<OrderKey> key) {
        int count = layout.rows().length;
        var sorter = new Sorter(count, count);
        OrderKey.refine(sorter, layout.rows(), key);
        int[] ranks = sorter.ranks();
        int[] best = Heap.ints(count);
        int[] queue = Heap.ints(count);
        int head = 0;
        int tail = 0;
        int next = 0;
        for (var at = new WindowCursor(layout); at.advance(); ) {
            for (int end = frame.end().applyAsInt(at); next < end; next++) {
                while (tail > head && ranks[queue[tail - 1]] > ranks[next]) {
                    tail--;
                }
                queue[tail++] = next;
            }
            while (head < tail && queue[head] < frame.start().applyAsInt(at)) {
                head++;
            }
            best[at.place] = head < tail ? queue[head] : RowMap.NONE;
        }
        return key.getFirst().column().at(layout.rows()).take(best, count);
    }

    @Override
    Changes outdated() {
        return changesOf(partitions)
                .or(partitions.numbers.touchedBy(changesOf(operands)))
                .map(touched -> RowSets.of(partitions
                        .numbers
                        .members(RowSets.list(touched), partitions.rows.rows())
                        .rows()));
    }

    @Override
    Column compute(int[] rows) {
        Partitions.Layout layout = partitions.around(rows);
        return storeAndTake(layout.rows(), function.apply(layout), rows);
    }
}
