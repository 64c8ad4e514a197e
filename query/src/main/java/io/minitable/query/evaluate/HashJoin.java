package io.minitable.query.evaluate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Call;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Finds the candidates of a left row by the equalities in a join's condition, and tests the whole condition on each. */
final class HashJoin implements Supplier<Rows> {
    private final Evaluator query;
    private final Join join;
    private final Supplier<Rows> left;
    private final Supplier<Rows> right;
    private final Computation[] leftKeys;
    private final Computation[] rightKeys;
    private final Computation condition;
    private final int leftWidth;
    private final int width;

    HashJoin(Evaluator query, Join join) {
        this.query = query;
        this.join = join;
        this.left = query.compile(join.left());
        this.right = query.compile(join.right());
        List<List<Scalar>> pairs = Scalars.conjuncts(join.condition()).stream()
                .map(HashJoin::equated)
                .filter(pair -> !pair.isEmpty() && Conditionals.areEqualByKey(pair.getFirst(), pair.getLast()))
                .map(pair -> isOver(pair.getFirst(), join.left()) ? pair : pair.reversed())
                .filter(pair -> isOver(pair.getFirst(), join.left()) && isOver(pair.getLast(), join.right()))
                .toList();
        this.leftKeys = pairs.stream()
                .map(List::getFirst)
                .map(query.over(join.left())::compileKey)
                .toArray(Computation[]::new);
        this.rightKeys = pairs.stream()
                .map(List::getLast)
                .map(query.over(join.right())::compileKey)
                .toArray(Computation[]::new);
        this.condition = query.over(join).compile(join.condition());
        this.leftWidth = join.left().columns().size();
        this.width = join.columns().size();
    }

    /** The two sides of {@code =} or {@code IS NOT DISTINCT FROM}; otherwise none. */
    private static List<Scalar> equated(Scalar conjunct) {
        return switch (conjunct) {
            case Call equality when equality.name().equals("=") -> equality.arguments();
            case Call negation
            when negation.name().equals("not")
                    && negation.arguments().getFirst() instanceof Call distinction
                    && distinction.name().equals("is distinct from") -> distinction.arguments();
            default -> List.of();
        };
    }

    private static boolean isOver(Scalar scalar, Relation side) {
        return side.columns().containsAll(Trees.variables(scalar));
    }

    @Override
    public Rows get() {
        List<@Nullable Object[]> rights = query.hold(right.get());
        Map<@Nullable Object, List<Integer>> byKey = HashMap.newHashMap(rights.size());
        for (int i = 0; i < rights.size(); i++) {
            byKey.computeIfAbsent(Computation.keyIn(rightKeys, rights.get(i)), _ -> new ArrayList<>(1))
                    .add(i);
        }
        if (!join.kind().keepsRight()) {
            return Parts.each(left.get(), lefts -> joined(lefts, rights, byKey));
        }
        return joined(left.get(), rights, byKey);
    }

    private Rows joined(Rows lefts, List<@Nullable Object[]> rights, Map<@Nullable Object, List<Integer>> byKey) {
        Budget.Tally tally = query.tally();
        List<@Nullable Object[]> joined = new ArrayList<>();
        Consumer<@Nullable Object[]> emit = row -> {
            tally.hold(width + 1);
            joined.add(row);
        };
        var matched = new BitSet();
        for (var row = lefts.next(); row != null; row = lefts.next()) {
            int before = joined.size();
            for (int candidate : byKey.getOrDefault(Computation.keyIn(leftKeys, row), List.of())) {
                tally.step();
                var pair = paired(row, rights.get(candidate));
                if (condition.holdsIn(pair)) {
                    matched.set(candidate);
                    emit.accept(pair);
                }
            }
            if (joined.size() == before && join.kind().keepsLeft()) {
                emit.accept(Arrays.copyOf(row, width));
            }
        }
        for (int i = 0; i < rights.size() && join.kind().keepsRight(); i++) {
            if (!matched.get(i)) {
                emit.accept(paired(new Object[0], rights.get(i)));
            }
        }
        return Rows.of(joined.iterator());
    }

    private @Nullable Object[] paired(@Nullable Object[] leftRow, @Nullable Object[] rightRow) {
        @Nullable Object[] pair = Arrays.copyOf(leftRow, width);
        System.arraycopy(rightRow, 0, pair, leftWidth, width - leftWidth);
        return pair;
    }
}
