package io.minitable.sql.bind;

import io.minitable.core.CellSet;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import io.minitable.types.value.PgType;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A typed write. Values have their column's kind of type; its length, precision and {@code NOT NULL} are still to be
 * enforced. Whatever was written as a literal or a parameter is a {@link Scalar.Constant}.
 *
 * @param target a scan of the table, whose variables stand for the row in conditions, assignments and {@code returning}
 */
public record BoundWrite(
        Table.Stored table,
        Relation.Scan target,
        Action action,
        List<Binding> returning,
        List<PgType> parameterTypes,
        Variables variables) {

    /** The columns to which the statement gives values. It must fail if one has been dropped by the time that a row is written. */
    public CellSet namedCells() {
        var named = new BitSet();
        List<Assignment> assignments = switch (action) {
            case Insert insert -> {
                insert.givenColumns().forEach(named::set);
                yield insert.onConflict() == null
                        ? List.of()
                        : insert.onConflict().assignments();
            }
            case Update update -> update.assignments();
            case Delete _ -> List.of();
        };
        assignments.forEach(assignment -> named.set(assignment.column()));
        return table.schema().cellsOf(named::get);
    }

    /** Whether it is an UPDATE that may give rows other keys. */
    public boolean changesKey() {
        return action instanceof Update update
                && update.assignments().stream()
                        .anyMatch(each -> table.schema().keyColumns().contains(each.column()));
    }

    public sealed interface Action {}

    /**
     * The source has every column of the table, in order, with defaults filled in. {@code VALUES} stays Values.
     *
     * @param givenColumns the positions of those that the statement itself gives values
     */
    public record Insert(
            Relation source,
            List<Integer> givenColumns,
            @Nullable OnConflict onConflict) implements Action {}

    /** {@code excluded} has a variable for each column of the proposed row. No assignments means {@code DO NOTHING}. */
    public record OnConflict(List<Variable> excluded, List<Assignment> assignments, Scalar condition) {}

    /** {@code column} is a position in the schema. Only an {@link Update} may set a key column. */
    public record Assignment(int column, Scalar value) {}

    /** The condition is {@link Scalar.Constant#TRUE} if none was written, here and elsewhere. */
    public record Update(List<Assignment> assignments, Scalar condition) implements Action {}

    public record Delete(Scalar condition) implements Action {}
}
