package io.minitable.vector.scan;

import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.vector.block.BytesColumn;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.Dictionary;
import io.minitable.vector.block.IndirectColumn;
import io.minitable.vector.block.Memory;
import io.minitable.vector.block.PlainColumn;
import io.minitable.vector.block.StringBatch;
import io.minitable.vector.heap.Heap;
import io.minitable.vector.pair.PairList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Numbers the strings of one key or counted value, so that equal ones have the same number whatever their block's form. The entries of the
 * first dictionary that it meets keep their codes, which spares nearly every row a look-up. Any thread may use it.
 */
final class StringPool {
    private final Map<Dictionary, int[]> translations = new HashMap<>();
    private @Nullable Dictionary adopted;

    /** The codes of {@link #adopted} below this are numbers. Those of {@link #own} come after them. */
    private int adoptedCount;

    private @Nullable Dictionary own;
    private @Nullable Object accountant;

    static List<StringPool> forResultsOf(Fragment fragment) {
        return fragment.results().stream().map(_ -> new StringPool()).toList();
    }

    /** The numbers of a column's strings. */
    Expression numbersOf(Scalar scalar) {
        return new Numbers(new Strings(scalar));
    }

    /** It keeps the translation of the last dictionary, since threads would queue for the pool at every batch. */
    private final class Numbers implements Expression {
        private final Strings strings;
        private final Vector codes = new Vector();
        private final StringBatch pending = new StringBatch();
        private @Nullable Dictionary last;
        private int ownCodes;
        private int[] translation = {};

        Numbers(Strings strings) {
            this.strings = strings;
        }

        @Override
        public Vector evaluate(Selection batch) {
            BytesColumn column = strings.open(batch);
            if (!((column instanceof IndirectColumn indirect ? indirect.direct() : column)
                    instanceof CodedColumn coded)) {
                return numberEach(strings, strings.evaluate(batch), pending);
            }
            ColumnValues.read(coded.codes(), batch, codes);
            if (coded.dictionary() != last || codes.max >= ownCodes + translation.length) {
                last = coded.dictionary();
                translation = translation(last, (int) codes.max);
                ownCodes = ownCodes(last);
            }
            if (codes.max >= ownCodes) {
                translate(coded.dictionary(), batch.frame());
            }
            return codes;
        }

        private void translate(Dictionary dictionary, Frame frame) {
            long[] values = codes.values;
            for (int i = 0; i < codes.count; i++) {
                int code = (int) values[i];
                if (code >= ownCodes) {
                    int known = translation[code - ownCodes];
                    values[i] = Math.max(0, known - 1);
                    if (known == 0 && !codes.isNull(i)) {
                        pending.add(i, dictionary, code);
                        number(pending, values);
                        translation[code - ownCodes] = (int) values[i] + 1;
                        frame.noteGrowth(dictionary.length(code));
                    }
                }
            }
            codes.unbounded();
        }
    }

    /** How many of a dictionary's first codes are their own numbers. */
    private synchronized int ownCodes(Dictionary dictionary) {
        return dictionary == adopted ? adoptedCount : 0;
    }

    /** For each code after the {@link #ownCodes}, its number plus one, or 0 until a thread has needed it.  */
    private synchronized int[] translation(Dictionary dictionary, int maxCode) {
        // A derived dictionary grows during its first scan.
        if (own == null && (adopted == null || adopted == dictionary)) {
            adopted = dictionary;
            adoptedCount = dictionary.size();
        }

        int[] numbers = translations.getOrDefault(dictionary, new int[0]);
        int needed = maxCode + 1 - ownCodes(dictionary);
        if (numbers.length < needed) {
            numbers = Heap.copyOf(numbers, Math.max(needed, numbers.length * 2));
            translations.put(dictionary, numbers);
        }
        return numbers;
    }

    private Vector numberEach(Strings strings, Vector rows, StringBatch pending) {
        for (int i = 0; i < rows.count; i++) {
            if (!rows.isNull(i)) {
                BytesColumn.Reader cell = strings.at(rows.values[i]);
                pending.add(i, cell.bytes(), cell.offset(), cell.length());
            }
            if (pending.isFull() || i == rows.count - 1) {
                number(pending, rows.values);
            }
        }
        rows.replaceNulls(0);
        return rows;
    }

    private synchronized void number(StringBatch strings, long[] numbers) {
        if (adopted != null) {
            adopted.findAll(strings, adoptedCount);
        }
        if (strings.lacksCodes()) {
            own = own == null ? new Dictionary(Memory.HEAP) : own;
            own.addAll(strings, adoptedCount);
        }
        strings.drainTo(numbers);
    }

    long numberOf(byte[] string) {
        var one = new StringBatch(1);
        long[] number = new long[1];
        one.add(0, string, 0, string.length);
        number(one, number);
        return number[0];
    }

    /** The strings of the numbers that it has given out so far. */
    synchronized IndirectColumn.Codes strings() {
        return new IndirectColumn.Codes(adopted, adoptedCount, own);
    }

    /** The pairs with the wide codes of their strings in place of the numbers. */
    PairList widen(PairList numbers, SqlType type, WideCodes cache) {
        return cache.widen(numbers, strings(), type);
    }

    /** Makes an expression of numbers give wide codes for the columns whose values seldom repeat. Numbering those would only queue the threads. */
    static Expression orWideCodes(Expression numbered, SqlType type) {
        return numbered instanceof Numbers numbers
                ? batch -> numbers.strings.open(batch) instanceof PlainColumn
                        ? WideCodes.of(numbers.strings, batch, type)
                        : numbers.evaluate(batch)
                : numbered;
    }

    /** Lets go of every dictionary that its numbers do not depend on. */
    synchronized void dropTranslations() {
        translations.clear();
        accountant = null;
    }

    /** Whether it can be used under a view that was opened before this call. */
    synchronized boolean isReadable() {
        return adopted == null || !adopted.isFreed();
    }

    /** Its size for the first of its users that asks, and 0 for the others, so that it is counted once. */
    synchronized long sizeBytes(Object user) {
        accountant = accountant == null ? user : accountant;
        return accountant.equals(user) ? sizeBytes() : 0;
    }

    synchronized long sizeBytes() {
        long bytes = own == null ? 0 : own.sizeBytes();
        for (int[] numbers : translations.values()) {
            bytes += (long) Integer.BYTES * numbers.length;
        }
        return bytes;
    }
}
