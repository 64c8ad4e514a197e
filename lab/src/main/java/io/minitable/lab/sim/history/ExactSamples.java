package io.minitable.lab.sim.history;

import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * A sample read holds exactly the source rows at its timestamp whose hash is under its rate. So a sample never loses a
 * write that its watermark has passed, and samples that are read at one watermark nest. A shard has the values of an
 * unsampled column in all its rows, or in none.
 */
final class ExactSamples {
    private ExactSamples() {}

    static void check(Map<Key, KeyHistory> keys, List<SampleRead> reads) {
        keys.forEach((key, history) -> {
            List<Version> absent = List.of(Version.ABSENT);
            NavigableMap<Long, List<Attempt>> writesUntil = new TreeMap<>(Map.of(Long.MIN_VALUE, List.of()));
            List<Attempt> applied = history.applied();
            for (int place = 0; place < applied.size(); place++) {
                writesUntil.put(applied.get(place).timestamp, applied.subList(0, place + 1));
            }
            Map<Sample, Boolean> sampled = new HashMap<>();
            for (SampleRead read : reads) {
                boolean belongs = read.keys().contains(key)
                        && sampled.computeIfAbsent(
                                read.sample(),
                                sample -> sample.hashes()
                                        .contains(siteOf(key, sample.by()).hash()));
                check(
                        history,
                        read,
                        belongs,
                        read.rows().getOrDefault(key, absent),
                        belongs
                                ? history.rowsAfter(
                                        writesUntil.floorEntry(read.at()).getValue(), read.answeredNanos())
                                : absent);
            }
        });
    }

    /** The workload's generated columns, at positions 2 and 3, worked out without the servers' code. */
    private static Key siteOf(Key key, Sampling by) {
        long id = (Long) key.values(List.of(ColumnType.BIGINT)).getFirst();
        return by.isRows()
                ? key
                : Key.of(by.columns().stream()
                        .map(position -> position == 2 ? id / 4 : id % 11)
                        .toArray());
    }

    private static void check(
            KeyHistory key, SampleRead read, boolean belongs, List<Version> found, List<Version> ofSource) {
        List<Version> expected = read.lacksValues()
                ? ofSource.stream().map(Version::withoutValue).toList()
                : ofSource;
        // A delete leaves no trace, so one whose answer was lost may explain a missing row.
        boolean explained = found.size() == 1
                && (expected.contains(found.getFirst())
                        || (belongs && key.mayBeUntraced(found.getFirst(), read))
                        || (!found.getFirst().exists()
                                && key.unknownWriteExplains(read.answeredNanos(), row -> !row.exists())));
        if (!explained) {
            throw key.violation("at %d the %s sample by the columns %s on %s had %s instead of %s (read at %d)"
                    .formatted(
                            read.at(),
                            read.sample().rate(),
                            read.sample().by().columns(),
                            read.node(),
                            found,
                            expected,
                            read.answeredNanos()));
        }
    }
}
