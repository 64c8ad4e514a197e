package io.minitable.sample.store;

import io.minitable.vector.block.Bitmaps;
import io.minitable.vector.block.CodedColumn;
import io.minitable.vector.block.Dictionaries;
import io.minitable.vector.block.Dictionary;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Retires the dictionaries that churn has filled with values which no row has. Compaction then codes their blocks anew.
 * One thread at a time uses this.
 */
final class DictionaryRenewal {
    /** What an entry takes beside its value. */
    private static final int ENTRY_BYTES = 36;

    private static final long MIN_WASTE_BYTES = 256 << 10;

    /** A renewal rewrites every row, so it must free at least this for each. */
    private static final int MIN_WASTE_BYTES_A_ROW = 4;

    private final Dictionaries dictionaries;
    private final Map<Integer, Long> bytesWhenJudged = new HashMap<>();

    DictionaryRenewal(Dictionaries dictionaries) {
        this.dictionaries = dictionaries;
    }

    /** Judges the dictionaries that have grown by a quarter since the last time. */
    void review(List<BandState> bands) {
        long rows = bands.stream().mapToLong(BandState::aliveRows).sum();
        long minWaste = Math.max(MIN_WASTE_BYTES, rows * MIN_WASTE_BYTES_A_ROW);
        bytesWhenJudged.keySet().removeIf(number -> !dictionaries.isCurrent(number));
        for (Dictionaries.Entry entry : dictionaries.state().entries()) {
            Dictionary dictionary = entry.dictionary();
            long bytes = dictionary.valueBytes() + (long) ENTRY_BYTES * dictionary.size();
            long judged = bytesWhenJudged.getOrDefault(entry.number(), 0L);
            if (entry.current() && bytes > minWaste && bytes > judged + judged / 4) {
                bytesWhenJudged.put(entry.number(), bytes);
                long used = usedBytes(entry, bands);
                if (bytes - used > Math.max(used, minWaste)) {
                    dictionaries.retire(entry.number());
                }
            }
        }
    }

    private static long usedBytes(Dictionaries.Entry entry, List<BandState> bands) {
        Dictionary dictionary = entry.dictionary();
        long[] seen = Bitmaps.none(dictionary.size());
        long bytes = 0;
        for (Part part : bands.stream().flatMap(band -> band.parts().stream()).toList()) {
            if (part.block().column(entry.columnId()) instanceof CodedColumn column
                    && column.dictionary().equals(dictionary)) {
                long[] rows = part.visibility.kept();
                column.nulls().removeFrom(rows);
                for (int row : Bitmaps.rows(rows)) {
                    int code = (int) column.codes().get(row);
                    bytes += Bitmaps.get(seen, code) ? 0 : ENTRY_BYTES + dictionary.length(code);
                    Bitmaps.set(seen, code);
                }
            }
        }
        return bytes;
    }
}
