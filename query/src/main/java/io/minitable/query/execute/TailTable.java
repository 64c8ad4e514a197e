package io.minitable.query.execute;

import com.google.common.cache.CacheBuilder;
import io.minitable.core.MinitableException;
import io.minitable.estimate.ColumnTail;
import io.minitable.planner.Origin;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.query.fetch.Feed;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.Table;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.ColumnAppender;
import io.minitable.vector.page.Page;
import io.minitable.vector.scan.Projection;
import io.minitable.vector.scan.Unsupported;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of some tails of one table, as a plan reads them. All panels share its columns, each of which is made when it is first read.
 *
 * <p>It applies a read's condition itself, as a shard does. So a panel's times stay out of its final step, which is then the same for every refresh.
 */
final class TailTable {
    private static final int MAX_PAGES = 64;

    private final List<ColumnTail> tails;
    private final List<@Nullable Object[]> rows;
    private final Map<Integer, Column> columns = new ConcurrentHashMap<>();

    /** A window that has moved past no row gives the same page as before, and a final step then keeps all that it has computed from it. */
    private final Map<Selection, Page> pages = CacheBuilder.newBuilder()
            .maximumSize(MAX_PAGES)
            .<Selection, Page>build()
            .asMap();

    private record Selection(List<Integer> positions, BitSet rows) {}

    TailTable(List<ColumnTail> tails) {
        this.tails = tails;
        this.rows = ColumnTail.union(tails);
    }

    boolean isOf(List<ColumnTail> wanted) {
        return tails.equals(wanted);
    }

    /** {@code local} runs a plan that reads no stored table, for a condition that only DuckDB can compute. */
    Feed feed(Read.Virtual read, Function<Plan, List<@Nullable Object[]>> local) {
        Read.Virtual.Filter filter = read.filter();
        long[] selected = filter == null ? Bitmaps.all(rows.size()) : select(read.table(), filter, local);
        try {
            List<Column> wanted = read.positions().stream()
                    .map(position -> columnAt(
                            position, read.table().columns().get(position).type()))
                    .toList();
            return Feed.of(new Feed.Chunk.Columnar(pages.computeIfAbsent(
                    new Selection(read.positions(), BitSet.valueOf(selected)),
                    _ -> new Page(rows.size(), wanted, selected, null))));
        } catch (Unsupported _) {
            List<@Nullable Object[]> passed = IntStream.of(Bitmaps.rows(selected))
                    .<@Nullable Object[]>mapToObj(rows::get)
                    .toList();
            return Feed.of(new Read.Virtual(
                    read.name(),
                    new Table.Virtual(read.table().name(), read.table().columns(), () -> passed),
                    read.positions(),
                    null));
        }
    }

    private Column columnAt(int position, SqlType type) {
        if (!Inputs.canDecode(List.of(type))) {
            throw new Unsupported("type");
        }
        return columns.computeIfAbsent(position, _ -> {
            var column = new ColumnAppender(type, rows.size());
            rows.forEach(row -> column.add(row[position]));
            return column.finish();
        });
    }

    /** A bitmap of the rows that pass. */
    private long[] select(
            Table.Virtual table, Read.Virtual.Filter filter, Function<Plan, List<@Nullable Object[]>> local) {
        long[] selected = Bitmaps.none(rows.size());
        try {
            Column truths = Projection.of(List.of(filter.condition()))
                    .evaluate(operand -> columnOf(operand, filter), Bitmaps.all(rows.size()))
                    .getFirst();
            for (int row = 0; row < rows.size(); row++) {
                selected[row / Long.SIZE] |= (truths.isNull(row) ? 0 : truths.values()[row]) << row;
            }
        } catch (Unsupported | MinitableException _) {
            local.apply(numbersOfPassing(table, filter))
                    .forEach(row -> Bitmaps.set(selected, ((Number) Objects.requireNonNull(row[0])).intValue()));
        }
        return selected;
    }

    private Column columnOf(Scalar operand, Read.Virtual.Filter filter) {
        if (operand instanceof Variable) {
            return columnAt(filter.columns().indexOf(operand), operand.type());
        }
        throw new Unsupported("function");
    }

    private Plan numbersOfPassing(Table.Virtual table, Read.Virtual.Filter filter) {
        Variables variables = Variables.forExecution();
        Variable number = variables.create("row", SqlType.INTEGER);
        var numbered = new Table.Virtual(
                table.name(),
                Trees.append(table.columns(), new Table.Field(number.name(), number.type())),
                () -> IntStream.range(0, rows.size())
                        .<@Nullable Object[]>mapToObj(row -> {
                            var values = Arrays.copyOf(rows.get(row), rows.get(row).length + 1);
                            values[values.length - 1] = row;
                            return values;
                        })
                        .toList());
        Relation passing = new Relation.Filter(
                new Relation.Scan(numbered, Trees.append(filter.columns(), number), null), filter.condition());
        return Plan.of(
                new Relation.Project(passing, Binding.passThrough(List.of(number))),
                variables,
                _ -> new Origin.Source());
    }
}
