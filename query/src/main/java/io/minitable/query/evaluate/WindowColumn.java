package io.minitable.query.evaluate;

import com.google.common.collect.Lists;
import io.minitable.sql.syntax.Frame;
import io.minitable.sql.syntax.Frame.Position;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/** Computes one window function: a rank, {@code lag}, {@code lead}, or an aggregate over a frame that is counted in rows. */
final class WindowColumn {
    private static final Frame<Scalar> DEFAULT_FRAME = new Frame<>(
            Frame.Unit.RANGE,
            new Frame.Edge<Scalar>(Position.UNBOUNDED_PRECEDING, null),
            new Frame.Edge<Scalar>(Position.CURRENT_ROW, null),
            Frame.Exclusion.NO_OTHERS);

    /** About so many rows are worth a core. */
    private static final int RUN_ROWS = 8_192;

    private final Evaluator query;
    private final Computation[] partition;
    private final Order order;
    private final Function<Place, @Nullable Object> function;

    /** A row of a sorted partition, which moves from the first to the last. Its peers are those that sort equal to it. */
    private static final class Place {
        private final List<@Nullable Object[]> rows;
        private int row;
        private int firstPeer;
        private int afterPeers;
        private long peerGroups;
        private final Budget.Tally tally;
        private Fold.@Nullable State frame;
        private int frameStart;
        private int frameEnd;

        Place(List<@Nullable Object[]> rows, Budget.Tally tally) {
            this.tally = tally;
            this.rows = rows;
        }
    }

    /** The rows have so many places, those of all the windows included. */
    WindowColumn(Scalar.Window window, ScalarCompiler scalars, int width) {
        this.query = scalars.query();
        this.partition = scalars.compile(window.partition());
        this.order = new Order(window.order(), scalars, width);
        Aggregate call = window.function();
        this.function = switch (call.name()) {
            case "row_number" -> place -> place.row + 1L;
            case "rank" -> place -> place.firstPeer + 1L;
            case "dense_rank" -> place -> place.peerGroups;
            case "lag" -> neighbour(call, -1, scalars);
            case "lead" -> neighbour(call, 1, scalars);
            default ->
                overFrame(Fold.compile(call, scalars), Objects.requireNonNullElse(window.frame(), DEFAULT_FRAME));
        };
    }

    /** Sets the column in each row, and gives the rows in the window's order. */
    List<@Nullable Object[]> fill(List<@Nullable Object[]> rows, int column) {
        Map<@Nullable Object, List<@Nullable Object[]>> partitions = new LinkedHashMap<>();
        for (var row : rows) {
            partitions
                    .computeIfAbsent(Computation.keyIn(partition, row), _ -> new ArrayList<>())
                    .add(row);
        }
        int runLength = Math.ceilDiv(partitions.size() + 1, 1 + rows.size() / RUN_ROWS);
        List<@Nullable Object[]> filled = new ArrayList<>(rows.size());
        Cores.map(Lists.partition(List.copyOf(partitions.values()), runLength), run -> filled(run, column))
                .forEach(filled::addAll);
        return filled;
    }

    private List<@Nullable Object[]> filled(List<List<@Nullable Object[]>> partitions, int column) {
        Budget.Tally tally = query.tally();
        List<@Nullable Object[]> filled = new ArrayList<>();
        for (List<@Nullable Object[]> members : partitions) {
            members.replaceAll(order::keyed);
            order.sort(members);
            for (var place = new Place(members, tally); place.row < members.size(); place.row++) {
                tally.step();
                if (place.row == place.afterPeers) {
                    findPeers(place);
                }
                members.get(place.row)[column] = function.apply(place);
                filled.add(order.plain(members.get(place.row)));
            }
        }
        return filled;
    }

    private void findPeers(Place place) {
        place.firstPeer = place.row;
        place.peerGroups++;
        do {
            place.afterPeers++;
        } while (place.afterPeers < place.rows.size()
                && order.compare(place.rows.get(place.row), place.rows.get(place.afterPeers)) == 0);
    }

    private static Function<Place, @Nullable Object> neighbour(Aggregate call, int direction, ScalarCompiler scalars) {
        Computation[] arguments = scalars.compile(call.arguments());
        long offset = direction
                * (arguments.length == 1 ? 1 : offsetOf(call.arguments().get(1)));
        return place -> {
            long other = place.row + offset;
            Object value = other >= 0 && other < place.rows.size()
                    ? arguments[0].valueIn(place.rows.get((int) other))
                    : arguments.length == 3 ? arguments[2].valueIn(place.rows.get(place.row)) : null;
            return value instanceof Number ? Conversions.engineCast(value, call.type()) : value;
        };
    }

    private static long offsetOf(@Nullable Scalar offset) {
        if (offset instanceof Scalar.Constant(Number rows, var _) && rows.longValue() >= 0) {
            return Math.min(rows.longValue(), Integer.MAX_VALUE);
        }
        throw new LeftToEngine();
    }

    /** A frame that only grows is carried on from the row before. */
    private Function<Place, @Nullable Object> overFrame(Fold fold, Frame<Scalar> frame) {
        LeftToEngine.unless(frame.exclusion() == Frame.Exclusion.NO_OTHERS);
        ToIntFunction<Place> start = edge(frame.unit(), frame.start(), 0);
        ToIntFunction<Place> end = edge(frame.unit(), frame.end(), 1);
        return place -> {
            if (place.frame == null || start.applyAsInt(place) != place.frameStart) {
                place.frame = fold.start();
                place.frameStart = start.applyAsInt(place);
                place.frameEnd = place.frameStart;
            }
            for (int after = end.applyAsInt(place); place.frameEnd < after; place.frameEnd++) {
                place.tally.step();
                place.frame.add(place.rows.get(place.frameEnd), place.tally);
            }
            return place.frame.result();
        };
    }

    /** The first row of a frame if {@code past} is 0, and the one after its last if it is 1. */
    private static ToIntFunction<Place> edge(Frame.Unit unit, Frame.Edge<Scalar> edge, int past) {
        return switch (edge.position()) {
            case UNBOUNDED_PRECEDING -> _ -> 0;
            case UNBOUNDED_FOLLOWING -> place -> place.rows.size();
            case CURRENT_ROW ->
                unit == Frame.Unit.ROWS
                        ? place -> place.row + past
                        : place -> past == 0 ? place.firstPeer : place.afterPeers;
            case PRECEDING, FOLLOWING -> {
                LeftToEngine.unless(unit == Frame.Unit.ROWS);
                long offset = (edge.position() == Position.PRECEDING ? -1 : 1) * offsetOf(edge.offset());
                yield place -> Math.clamp(place.row + offset + past, 0, place.rows.size());
            }
        };
    }
}
