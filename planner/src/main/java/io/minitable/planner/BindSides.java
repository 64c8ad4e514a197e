package io.minitable.planner;

import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.digits.Recipe;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.batch.RowBatches;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Puts the rows of sides into a fragment. An inner join that only tests a key against a short list, and adds the same values
 * to every row, is no join at all.
 *
 * <pre>
 * Join[k](side of (1, 'x'), (2, 'x'))  →  Filter[k IN (1, 2)], and 'x' for the second column
 * </pre>
 */
public final class BindSides {
    private static final int MAX_LISTED_KEYS = 100;
    private static final int MAX_LISTED_BYTES = 8 << 10;

    private final List<Scalar> filter;
    private final List<Step> steps = new ArrayList<>();
    private final Map<Variable, Scalar> replaced = new HashMap<>();

    private BindSides(Fragment fragment) {
        this.filter = new ArrayList<>(fragment.filter());
    }

    public static Fragment apply(Fragment fragment, Function<String, Broadcast> sides) {
        var binding = new BindSides(fragment);
        for (Step step : fragment.mapJoins(
                        join -> join.withSide(sides.apply(join.side().name())))
                .steps()) {
            binding.add(step.map(binding::substitute));
        }
        return fragment.withSteps(List.of(), List.of())
                .map(binding::substitute)
                .withSteps(binding.filter, binding.steps);
    }

    private Scalar substitute(Scalar scalar) {
        return Trees.replace(Trees.substitute(scalar, replaced), Recipe::simplified);
    }

    private void add(Step step) {
        if (step instanceof Step.Join join && dissolve(join)) {
            return;
        }
        if (step instanceof Step.Filter(Scalar condition)
                && Trees.isMovable(condition)
                && Trees.variables(condition).stream().allMatch(Columns::isStored)
                && (steps.isEmpty() || cannotFail(condition))) {
            filter.add(condition);
        } else if (step instanceof Step.Join join && goesBeforeUnnest(join)) {
            steps.addFirst(step);
        } else {
            steps.add(step);
        }
    }

    /** There are fewer rows to look up before they are repeated. */
    private boolean goesBeforeUnnest(Step.Join join) {
        return steps.stream().anyMatch(Step.Unnest.class::isInstance)
                && steps.stream()
                        .noneMatch(step -> step instanceof Step.Filter(Scalar condition) && !Trees.isMovable(condition))
                && join.keys().stream()
                        .allMatch(key -> key.value() instanceof Variable column && Columns.isStored(column));
    }

    private static boolean cannotFail(Scalar condition) {
        return condition instanceof Call call
                && call.name().equals("in")
                && call.arguments().getFirst() instanceof Variable;
    }

    private boolean dissolve(Step.Join join) {
        Broadcast side = join.side();
        int keyCount = join.keys().size();
        if (join.keepsUnmatched()
                || keyCount > 1
                || side.rowCount() > MAX_LISTED_KEYS
                || side.bytes() > MAX_LISTED_BYTES) {
            return false;
        }
        List<@Nullable Object[]> rows = side.batches().stream()
                .flatMap(batch -> RowBatches.rows(batch).stream())
                .toList();
        if (rows.isEmpty()
                || rows.stream()
                                .map(row -> GroupKeys.of(row, keyCount))
                                .distinct()
                                .count()
                        < rows.size()
                || rows.stream().map(row -> payload(row, keyCount)).distinct().count() > 1) {
            return false;
        }
        for (int i = 0; i < join.columns().size(); i++) {
            Variable column = join.columns().get(i);
            replaced.put(
                    column,
                    i < keyCount
                            ? join.keys().get(i).value()
                            : EngineValues.exactConstant(rows.getFirst()[i], column.type()));
        }
        join.keys().forEach(key -> add(new Step.Filter(key.isAmong(rows))));
        return true;
    }

    private static List<@Nullable Object> payload(@Nullable Object[] row, int keyCount) {
        return Arrays.asList(row).subList(keyCount, row.length);
    }
}
