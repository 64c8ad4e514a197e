package io.minitable.estimate;

import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The rows in any of some tails of a table, to be read in its place.
 *
 * @param columns those of the table that no row omits
 * @param weight an added column: how many rows of the source each stands for
 */
public record TailScan(Scan scan, Set<Variable> columns, Variable weight) {
    /**
     * Names the tails that a virtual table is made of. The plan does not hold their rows, so that it can be kept while they change. Whoever runs it
     * supplies their {@link ColumnTail#union}.
     */
    public record Source(List<StoredColumn> columns) implements Supplier<List<@Nullable Object[]>> {
        @Override
        public List<@Nullable Object[]> get() {
            throw new IllegalStateException("each run supplies the rows of its own tails");
        }
    }

    /** Of those columns whose tails are known. */
    static TailScan of(Scan sample, Collection<StoredColumn> wanted, Findings findings, Variables variables) {
        List<StoredColumn> known = wanted.stream()
                .filter(findings.tails()::containsKey)
                .sorted(Comparator.comparingInt(StoredColumn::position))
                .toList();
        Variable weight = variables.create("weight", SqlType.DOUBLE);
        Set<Variable> columns = new HashSet<>(sample.columns());
        known.stream()
                .map(findings.tails()::get)
                .flatMap(tail -> tail.omitted().stream())
                .filter(position -> position < sample.columns().size())
                .forEach(position -> columns.remove(sample.columns().get(position)));
        var table = new Table.Virtual(
                "the tail of " + sample.table().name(),
                Trees.append(sample.table().columns(), new Table.Field(weight.name(), weight.type())),
                new Source(known));
        return new TailScan(new Scan(table, Trees.append(sample.columns(), weight), null), columns, weight);
    }
}
