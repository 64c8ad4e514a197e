package io.minitable.vector.derive;

import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.PlanFunction;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.types.SqlType;
import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.BlockColumn;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.Form;
import io.minitable.vector.block.IntegerColumn;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.scan.Source;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;

/** One query's unnest. Elements are coded texts, from which those of other types are derived by a cast. */
final class Unnesting {
    private static final Variable ELEMENT_TEXT = Columns.added(0, SqlType.TEXT);

    private final DerivedCache cache;
    private final List<Variable> variables;
    private final List<Array> arrays;

    /** One that has marks yields whether each element is the {@linkplain PlanFunction#FIRST_OF_EQUALS first of its equals}. */
    private record Array(Scalar packed, Elements.Key key, Elements elements, boolean hasMarks) {}

    /** For each of some rows, where its elements start and end among the codes. */
    @SuppressWarnings("ArrayRecordComponent")
    private record Spans(int[] starts, int[] ends, int[] codes) {}

    Unnesting(Step.Unnest step, QueryDeriver deriver, DerivedCache cache) {
        this.cache = cache;
        this.variables = Binding.variables(step.arrays());
        this.arrays = step.arrays().stream()
                .map(array -> {
                    boolean hasMarks = PlanFunction.FIRST_OF_EQUALS.is(array.value());
                    Scalar packed = ElementLists.packed(
                            hasMarks ? array.value().children().getFirst() : array.value());
                    var key = new Elements.Key(deriver.derivationOf(packed).id);
                    return new Array(
                            packed,
                            key,
                            cache.get(key, Elements.class, () -> new Elements(cache.maxEntryBytes())),
                            hasMarks);
                })
                .toList();
    }

    void apply(DerivedSource input, long[] wanted, BiConsumer<Source, long[]> output) {
        int[] rows = Bitmaps.rows(wanted);
        List<Spans> spans = arrays.stream()
                .map(array -> spansOf(array, input, wanted, rows))
                .toList();
        int[] lengths = Heap.ints(rows.length);
        for (Spans each : spans) {
            for (int i = 0; i < rows.length; i++) {
                lengths[i] = Math.max(lengths[i], each.ends[i] - each.starts[i]);
            }
        }
        for (var repeats = new Repeats(lengths); repeats.hasNext(); ) {
            Repeats.Part part = repeats.next(rows);
            RepeatedRows.AddedColumns elements = (array, selection, source) -> arrays.get(array).hasMarks
                    ? marks(spans.get(array), part)
                    : typed(texts(array, spans.get(array), part, selection, source), array, selection, source);
            output.accept(new RepeatedRows(input, part, variables, elements), Bitmaps.all(part.count()));
        }
    }

    private Spans spansOf(Array array, DerivedSource input, long[] wanted, int[] rows) {
        BlockColumn packed = Failures.raise(input.column(array.packed, wanted));
        long[] numbers = Heap.longs(rows.length);
        long before = array.elements.sizeBytes();
        ElementLists lists;
        if (packed instanceof CodedColumn coded) {
            lists = array.elements.byCode(coded.dictionary());
            Words.read(coded, rows, 0, rows.length, numbers);
        } else {
            lists = ElementLists.none();
            BytesColumn.Reader cells = ((BytesColumn) packed).reader();
            for (int i = 0; i < rows.length; i++) {
                if (!packed.nulls().get(rows[i])) {
                    cells.seek(rows[i]);
                    numbers[i] = lists.count();
                    lists = array.elements.with(lists, cells.bytes(), cells.offset(), cells.length());
                }
            }
        }
        if (array.elements.sizeBytes() != before) {
            cache.resized(array.key, array.elements);
        }
        var spans = new Spans(Heap.ints(rows.length), Heap.ints(rows.length), lists.codes);
        for (int i = 0; i < rows.length; i++) {
            if (!packed.nulls().get(rows[i])) {
                spans.starts[i] = lists.starts[(int) numbers[i]];
                spans.ends[i] = lists.starts[(int) numbers[i] + 1];
            }
        }
        return spans;
    }

    private BlockColumn texts(int array, Spans spans, Repeats.Part part, Selection selection, DerivedSource source) {
        var texts = arrays.get(array).elements.texts;
        var column = new ColumnWriter(Form.BYTES, selection.rowCount, 0, texts.size() - 1, source.scratch::allocate);
        long[] words = Heap.longs(Math.min(selection.count, Words.BATCH));
        for (int from = 0; from < selection.count; from += words.length) {
            int count = Math.min(words.length, selection.count - from);
            for (int i = 0; i < count; i++) {
                int row = selection.rows[from + i];
                int at = spans.starts[part.positions()[row]] + part.places()[row];
                int code = at < spans.ends[part.positions()[row]] ? spans.codes[at] : ElementLists.NULL;
                words[i] = code == ElementLists.NULL ? column.nullAt(row) : code;
            }
            column.write(selection.rows, from, count, words);
        }
        return column.finish(texts);
    }

    /** A part may start in the middle of an array. */
    private static BlockColumn marks(Spans spans, Repeats.Part part) {
        long[] marks = Heap.longs(part.count());
        Set<Integer> seen = new HashSet<>();
        int first = spans.starts[part.positions()[0]];
        Arrays.stream(spans.codes, first, first + part.places()[0]).forEach(seen::add);
        for (int row = 0; row < marks.length; row++) {
            seen = part.places()[row] == 0 ? new HashSet<>() : seen;
            marks[row] = seen.add(spans.codes[spans.starts[part.positions()[row]] + part.places()[row]]) ? 1 : 0;
        }
        return IntegerColumn.of(marks, null, marks.length);
    }

    private BlockColumn typed(BlockColumn texts, int array, Selection selection, DerivedSource source) {
        SqlType type = variables.get(array).type();
        if (DuckDbSql.type(type).equals("VARCHAR")) {
            return texts;
        }
        Scalar cast = new Scalar.Raw("CAST({0} AS " + DuckDbSql.type(type) + ")", List.of(ELEMENT_TEXT), type);
        return Failures.raise(
                source.deriver.compute(source.deriver.derivationOf(cast), List.of(texts), source, selection.wanted));
    }
}
