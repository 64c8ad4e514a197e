package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragment.Top;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.rewrite.Numbers;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Checks what servers and the final query may rely on in a plan. */
final class PlanChecker {
    private PlanChecker() {}

    static void check(Plan plan) {
        assertThat(Trees.scans(plan.finalQuery()))
                .as("tables that were not planned")
                .isEmpty();
        assertThat(Trees.outerVariables(plan.finalQuery()))
                .as("variables that nothing defines")
                .isEmpty();
        Trees.operators(plan.finalQuery()).forEach(PlanChecker::checkTypes);
        for (Read read : plan.reads()) {
            if (read instanceof Read.Partial partial) {
                checkScope(partial);
                checkResults(partial.fragment());
                assertThat(Fragments.encode(Fragments.decode(Fragments.encode(partial.fragment()))))
                        .isEqualTo(Fragments.encode(partial.fragment()));
            }
        }
    }

    /** A rewrite may put a column's definition in its place, and the calls there were chosen for the column's type. */
    private static void checkTypes(Relation operator) {
        if (operator instanceof Relation.Project project) {
            assertThat(project.bindings())
                    .as("columns that are defined as another type")
                    .allMatch(column ->
                            column.value().type().is(column.variable().type().kind()));
        }
    }

    private static void checkScope(Read.Partial read) {
        Fragment fragment = read.fragment();
        Set<Variable> known = new HashSet<>(Set.of(Columns.COMMIT_TIMESTAMP));
        if (read.rate() != null) {
            known.add(Columns.HASH);
        }
        List<Table.Field> fields = read.table().columns();
        IntStream.range(0, fields.size() - 1)
                .forEach(i -> known.addAll(
                        Trees.variables(Columns.read(i, fields.get(i).type()))));
        assertThat(known).containsAll(Trees.variables(fragment.filter()));
        assertThat(fragment.filter()).allMatch(condition -> condition.type().is(PgType.BOOL));
        fragment.steps().forEach(step -> known.addAll(step.columns()));
        assertThat(known).containsAll(Trees.variables(fragment.scalars()));
        if (read.rate() == null) {
            assertThat(read.gathering()).as("tablets are asked once").isNull();
        }
    }

    private static void checkResults(Fragment fragment) {
        assertThat(fragment.results()).isNotEmpty().containsAll(Trees.variables(fragment.having()));
        assertThat(fragment.aggregated() || fragment.aggregates().isEmpty()).isTrue();
        for (PartialAggregate aggregate : fragment.aggregates()) {
            List<SqlType> types =
                    aggregate.arguments().stream().map(Scalar::type).toList();
            switch (aggregate.function()) {
                case COUNT -> assertThat(types).hasSizeLessThan(2);
                case SUM -> assertThat(types).singleElement().matches(Numbers::isNumber);
                case MIN, MAX -> assertThat(types).hasSize(1);
                case CO_MOMENT -> assertThat(types).containsExactly(SqlType.DOUBLE, SqlType.DOUBLE);
                case VALUE_COUNTS -> assertThat(types).singleElement().matches(ValueCounts::hasCodes);
            }
        }
        Top top = fragment.top();
        if (top != null) {
            assertThat(List.<Scalar>copyOf(fragment.results()))
                    .containsAll(top.partition())
                    .containsAll(Trees.variables(
                            top.order().stream().map(SortKey::value).toList()));
        }
    }
}
