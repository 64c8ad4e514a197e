package io.minitable.vector.scan;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.time.Regions;
import io.minitable.vector.heap.Heap;
import java.time.ZoneId;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** As {@link ZoneShift}, where each row names its own zone: {@code ts AT TIME ZONE city.zone}. It declines a name that is no region's. */
final class RowZones implements Expression {
    /** There are fewer regions, but their names may be written in any case. */
    private static final int MAX_ZONES = 1024;

    private final Expression times;
    private final Strings names;
    private final Updates zoneOfRow = new Updates();
    private final GroupIndex index;
    private final boolean toLocal;
    private final List<ZoneOffsets> zones = new ArrayList<>();
    private final Vector part = new Vector();
    private final int[] positions = new int[Selection.BATCH_ROWS];

    RowZones(Expression times, Scalar zone, boolean toLocal) {
        this.times = times;
        this.names = new Strings(zone);
        this.index = new GroupIndex(List.of(new StringPool().numbersOf(zone)), 4 * MAX_ZONES, this::findZones);
        this.toLocal = toLocal;
    }

    /** The column that names the zone, if the scalar is such a shift. */
    static @Nullable Scalar zoneOf(Scalar scalar) {
        return scalar instanceof Call shift
                        && (shift.name().equals("to local") || shift.name().equals("to instant"))
                        && shift.arguments().getLast() instanceof Call checked
                        && checked.name().equals("region name")
                        && Compiler.unrelabelled(checked.arguments().getFirst()) instanceof Variable zone
                ? zone
                : null;
    }

    private void findZones(Selection rows, int[] numbers) {
        Vector found = names.evaluate(rows);
        for (int i = 0; i < found.count; i++) {
            String name = found.isNull(i) ? "UTC" : new String(Strings.copy(names.at(found.values[i])), UTF_8);
            ZoneId zone = Regions.find(name)
                    .filter(_ -> zones.size() < MAX_ZONES && (name.contains("/") || name.equalsIgnoreCase("UTC")))
                    .orElseThrow(() -> new Unsupported(RowFunction.DECLINED));
            numbers[i] = zones.size();
            zones.add(new ZoneOffsets(zone, toLocal));
        }
    }

    @Override
    public Vector evaluate(Selection batch) {
        if (!index.assign(batch, zoneOfRow)) {
            throw new Unsupported(RowFunction.DECLINED);
        }
        Vector vector = times.evaluate(batch);
        part.reset(vector.count).loadNulls(batch, names.open(batch).nulls());
        vector.addNulls(part);
        return zoneOfRow.only() == Updates.SEVERAL
                ? shiftByZone(vector)
                : zones.get(zoneOfRow.only()).shift(vector);
    }

    /** Sorts the rows by their zones, by counting, and moves those of each together. */
    private Vector shiftByZone(Vector vector) {
        int[] numbers = zoneOfRow.groups();
        int[] starts = Heap.ints(zones.size() + 2);
        vector.replaceNullsByAValue();
        for (int i = 0; i < vector.count; i++) {
            starts[numbers[i] + 2]++;
        }
        for (int zone = 1; zone < starts.length; zone++) {
            starts[zone] += starts[zone - 1];
        }
        for (int i = 0; i < vector.count; i++) {
            positions[starts[numbers[i] + 1]++] = i;
        }
        for (int zone = 0; zone < zones.size(); zone++) {
            int first = starts[zone];
            if (starts[zone + 1] > first) {
                long[] values = part.reset(starts[zone + 1] - first).bounded(vector.min, vector.max).values;
                for (int i = 0; i < part.count; i++) {
                    values[i] = vector.values[positions[first + i]];
                }
                zones.get(zone).shift(part);
                for (int i = 0; i < part.count; i++) {
                    vector.values[positions[first + i]] = values[i];
                }
            }
        }
        return vector.unbounded();
    }
}
