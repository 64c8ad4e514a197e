package io.minitable.vector.scan;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.tree.SortKey;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.FloatColumn;
import io.minitable.vector.block.IntegerColumn;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A row that no longer depends on its block. A cell is null, a {@code Long}, a {@code Double}, a {@code BigInteger} for a wide
 * numeric, or a {@code ByteString}. Rows with the same cells are equal.
 */
record CopiedRow(List<@Nullable Object> cells) {
    private static final int CELL_BYTES = 32;

    /** Copies the rows that a frame wants. */
    static void copy(Frame frame, List<Scalar> outputs, Consumer<CopiedRow> copies) {
        int[] rows = Bitmaps.rows(frame.detach());
        List<IntFunction<@Nullable Object>> readers = outputs.stream()
                .map(output -> reader(frame.column(Compiler.unrelabelled(output), rows), Limits.isWide(output.type())))
                .toList();
        for (int row : rows) {
            List<@Nullable Object> cells = new ArrayList<>(readers.size());
            readers.forEach(reader -> cells.add(reader.apply(row)));
            copies.accept(new CopiedRow(cells));
        }
    }

    private static IntFunction<@Nullable Object> reader(BlockColumn column, boolean isWide) {
        IntFunction<Object> present = switch (column) {
            case IntegerColumn numbers when isWide -> row -> BigInteger.valueOf(numbers.get(row));
            case IntegerColumn numbers -> numbers::get;
            case FloatColumn numbers -> numbers::get;
            case BytesColumn strings -> {
                BytesColumn.Reader cell = strings.reader();
                yield row -> {
                    cell.seek(row);
                    return isWide
                            ? new BigInteger(cell.bytes(), cell.offset(), cell.length())
                            : ByteString.copyFrom(cell.bytes(), cell.offset(), cell.length());
                };
            }
        };
        return row -> column.nulls().get(row) ? null : present.apply(row);
    }

    /** The order of a key whose values lie at a position. */
    static Comparator<CopiedRow> orderOf(int position, SortKey key) {
        Comparator<Object> rising = (one, other) -> switch (one) {
            case Long number -> number.compareTo((Long) other);
            case Double number -> Long.compare(ValueCounts.code(number), ValueCounts.code((Double) other));
            case BigInteger number -> number.compareTo((BigInteger) other);
            default -> ByteString.unsignedLexicographicalComparator().compare((ByteString) one, (ByteString) other);
        };
        return (left, right) -> {
            Object one = left.cells.get(position);
            Object other = right.cells.get(position);
            return one == null || other == null
                    ? Boolean.compare((one == null) != key.nullsFirst(), (other == null) != key.nullsFirst())
                    : key.descending() ? rising.compare(other, one) : rising.compare(one, other);
        };
    }

    /** Of rows whose cells are a fragment's results. */
    static List<Frame> framesOf(List<CopiedRow> rows) {
        return Lists.partition(rows, Block.MAX_ROWS).stream()
                .map(CopiedRow::frameOf)
                .toList();
    }

    private static Frame frameOf(List<CopiedRow> rows) {
        int[] all = IntStream.range(0, rows.size()).toArray();
        Source source = Source.of(all.length, result -> {
            int position = Columns.resultPosition((Variable) result);
            long[] nulls = Bitmaps.none(all.length);
            Arrays.stream(all)
                    .filter(row -> rows.get(row).cells.get(position) == null)
                    .forEach(row -> Bitmaps.set(nulls, row));
            IntFunction<Object> cell = row -> requireNonNull(rows.get(row).cells.get(position));
            if (Limits.isWide(result.type())) {
                return ResultColumns.strings(all, nulls, row -> ((BigInteger) cell.apply(row)).toByteArray());
            }
            return switch (Domain.of(result)) {
                case INTEGER -> ResultColumns.integers(all, nulls, row -> (Long) cell.apply(row));
                case FLOAT ->
                    ResultColumns.floats(all, nulls, row -> Double.doubleToRawLongBits((Double) cell.apply(row)));
                default -> ResultColumns.strings(all, nulls, row -> ((ByteString) cell.apply(row)).toByteArray());
            };
        });
        return new Frame(source, null, Bitmaps.all(all.length));
    }

    long sizeBytes() {
        long bytes = 2 * CELL_BYTES;
        for (Object cell : cells) {
            bytes += CELL_BYTES + (cell instanceof ByteString string ? CELL_BYTES + string.size() : 0);
        }
        return bytes;
    }
}
