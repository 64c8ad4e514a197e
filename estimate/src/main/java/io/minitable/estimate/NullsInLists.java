package io.minitable.estimate;

import io.minitable.sql.function.Scalars;
import io.minitable.sql.rewrite.Nulls;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Filter;
import io.minitable.sql.tree.Relation.Join;
import io.minitable.sql.tree.Relation.Project;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Scalar.Call;
import io.minitable.sql.tree.Scalar.Subquery;
import io.minitable.sql.tree.Scalar.SubqueryKind;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Keeps a sample from deciding a {@code NOT IN} that a row outside it could overturn. Where {@code x IN (list)} finds no match, a
 * single NULL anywhere in the list makes it NULL instead of false. That is harmless only where the query asks whether it is true.
 */
final class NullsInLists {
    /** The columns of each list for which the query tells false from NULL. */
    private final Set<List<Variable>> toldApart = new HashSet<>();

    /** Takes in an operator, before its expressions are read. */
    void note(Relation operator) {
        operator.scalars().forEach(scalar -> note(scalar, operator instanceof Filter || operator instanceof Join));
    }

    private void note(Scalar scalar, boolean asksOnlyIfTrue) {
        if (!asksOnlyIfTrue && scalar instanceof Subquery list && list.kind() == SubqueryKind.ANY) {
            toldApart.add(list.relation().columns());
        }
        List<Scalar> operands = scalar.children();
        for (int i = 0; i < operands.size(); i++) {
            boolean isCondition = switch (scalar) {
                case Aggregate figure ->
                    figure.filter() != null && i == figure.arguments().size();
                case Call call when call.name().equals("case") -> i % 2 == 0 && i < operands.size() - 1;
                case Call call ->
                    call.name().equals("is true")
                            || (asksOnlyIfTrue && Set.of("and", "or").contains(call.name()));
                default -> false;
            };
            note(operands.get(i), isCondition);
        }
    }

    boolean matterTo(Subquery list) {
        return toldApart.contains(list.relation().columns());
    }

    /** Whether they matter, and the list may have one. */
    boolean mayOverturn(Subquery list) {
        return matterTo(list)
                && !list.relation().columns().stream().allMatch(column -> Nulls.isNeverNull(column, list.relation()));
    }

    /** Those of the equalities between the rows and the list that are never NULL. */
    static List<Scalar> twoValuedEqualities(Subquery list, Relation rows) {
        return RowKey.equalities(list.operands(), list.relation().columns()).stream()
                .filter(equality -> Nulls.isNeverNull(equality.children().getFirst(), rows)
                        && Nulls.isNeverNull(equality.children().getLast(), list.relation()))
                .toList();
    }

    /** The test, which refuses the query if its list is empty. {@code NULL IN (list)} is false just if the source's list is empty too. */
    static Scalar unlessEmpty(Subquery test, Scaling scaling) {
        var exists = new Subquery(SubqueryKind.EXISTS, List.of(), "", test.relation(), SqlType.BOOLEAN);
        var once = new Project(
                Values.ONE_ROW, List.of(scaling.variables().bind("found", scaling.witnessed(exists, true))));
        return Scalars.call("and", test, new Subquery(SubqueryKind.SCALAR, List.of(), "", once, SqlType.BOOLEAN));
    }
}
