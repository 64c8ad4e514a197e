package io.minitable.vector.relational;

import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.ColumnAppender;
import io.minitable.vector.page.Page;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A column of a relation, whose values are asked for by row. Its changes are the rows whose values may differ. */
abstract class ColumnNode extends Node {
    final SqlType type;

    ColumnNode(Dataflow flow, SqlType type, List<? extends Node> inputs) {
        super(flow, inputs);
        this.type = type;
    }

    /**
     * The columns of a page that another node holds.
     *
     * @param keyCount in so many of the first, a row keeps its value unless all of that node's rows change
     */
    static List<ColumnNode> heldBy(Node holder, List<SqlType> types, int keyCount, Supplier<Page> page) {
        return IntStream.range(0, types.size())
                .<ColumnNode>mapToObj(i -> holder.flow.shared(
                        Held.class,
                        List.of(holder, i),
                        () -> new Held(
                                holder,
                                types.get(i),
                                i < keyCount,
                                () -> page.get().columns().get(i))))
                .toList();
    }

    /** A column of any relation. */
    static ColumnNode of(Dataflow flow, Constant constant) {
        return flow.shared(Repeated.class, List.of(constant), () -> new Repeated(flow, constant));
    }

    /** The number of each row, in any relation. */
    static ColumnNode rowNumbers(Dataflow flow) {
        return flow.shared(ColumnNode.class, List.of(), () -> new ComputedColumn(flow, SqlType.INTEGER, List.of()) {
            @Override
            Changes outdated() {
                return Changes.NONE;
            }

            @Override
            Column compute(int[] rows) {
                return integers(rows);
            }
        });
    }

    static Column integers(int[] numbers) {
        return Column.ofNumbers(
                SqlType.INTEGER,
                numbers.length,
                Arrays.stream(numbers).asLongStream().toArray(),
                null);
    }

    /** The values of some rows, which may repeat and come in any order. Nobody changes the rows or the result. */
    abstract Column at(int[] rows);

    /** That of a coded column. It stays the same until all the rows change. */
    abstract @Nullable Dictionary dictionary();

    /** A column, perhaps a cheaper one, that equals this wherever either is NULL or below a ceiling. */
    ColumnNode knownBelow(long ceiling) {
        return this;
    }

    /** This column in another relation, whose rows a node maps to those here. That node's changes are the rows that it maps anew. */
    final ColumnNode through(Node mapper, RowMap sources) {
        return flow.shared(Taken.class, List.of(this, sources), () -> new Taken(this, mapper, sources));
    }

    private static final class Repeated extends ColumnNode {
        private final Column value;

        Repeated(Dataflow flow, Constant constant) {
            super(flow, constant.type(), List.of());
            var one = new ColumnAppender(type, 1);
            one.add(constant.value());
            this.value = one.finish();
        }

        @Override
        Changes update() {
            return Changes.NONE;
        }

        @Override
        Column at(int[] rows) {
            return value.take(Heap.ints(rows.length), rows.length);
        }

        @Override
        @Nullable
        Dictionary dictionary() {
            return value.dictionary();
        }

        @Override
        long sizeBytes() {
            return new Page(1, List.of(value)).sizeBytes();
        }
    }

    private static final class Held extends ColumnNode {
        private final boolean isKey;
        private final Supplier<Column> values;

        Held(Node holder, SqlType type, boolean isKey, Supplier<Column> values) {
            super(holder.flow, type, List.of(holder));
            this.isKey = isKey;
            this.values = values;
        }

        @Override
        Changes update() {
            Changes changes = changesOf(inputs);
            return isKey && !changes.isAll() ? Changes.NONE : changes;
        }

        @Override
        Column at(int[] rows) {
            flow.checkpoint(rows.length);
            return values.get().take(rows, rows.length);
        }

        @Override
        @Nullable
        Dictionary dictionary() {
            return values.get().dictionary();
        }
    }

    private static final class Taken extends ColumnNode {
        private final ColumnNode column;
        private final Node mapper;
        private final RowMap sources;

        Taken(ColumnNode column, Node mapper, RowMap sources) {
            super(column.flow, column.type, List.of(column, mapper));
            this.column = column;
            this.mapper = mapper;
            this.sources = sources;
        }

        @Override
        Changes update() {
            Changes remapped = changesOf(mapper);
            return remapped.isAll() ? remapped : remapped.or(changesOf(column).map(sources::pointingAt));
        }

        @Override
        Column at(int[] rows) {
            int[] found = sources.get(rows);
            int[] places = Heap.ints(rows.length);
            int count = 0;
            for (int i = 0; i < found.length; i++) {
                int source = found[i];
                found[count] = source;
                places[i] = source == RowMap.NONE ? RowMap.NONE : count++;
            }
            return count == rows.length
                    ? column.at(found)
                    : column.at(Heap.copyOf(found, count)).take(places, places.length);
        }

        @Override
        @Nullable
        Dictionary dictionary() {
            return column.dictionary();
        }
    }
}
