package io.minitable.sample.query;

import com.google.protobuf.ByteString;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.Sampling;
import io.minitable.core.TableSchema;
import io.minitable.protocol.RowChange;
import io.minitable.protocol.StoredRow;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;

/** A source table that keeps every version of every row, and answers by looking at all of them. */
final class SourceModel {
    static final int KEYS = 120;
    static final long SECOND = Micros.PER_SECOND;

    private static final double[] SCORES = {0, 0.1, 0.7, 3.25, 1e15 + 0.125, 1e-7};

    private final Random random;
    private final NavigableMap<Key, NavigableMap<Long, Optional<ByteString>>> versions = new TreeMap<>();
    private TableSchema schema = TableSchema.of(
            List.of(
                    Column.of("language", ColumnType.TEXT),
                    Column.of("url", ColumnType.TEXT),
                    Column.of("bytes", ColumnType.INTEGER),
                    Column.of("fetched", ColumnType.TIMESTAMPTZ),
                    Column.of("score", ColumnType.DOUBLE),
                    Column.of("price", ColumnType.numeric(8, 2))),
            "url");
    private long now = 10_000 * SECOND;
    Sampling by = Sampling.ROWS;
    long longestPause = 8 * SECOND;

    SourceModel(Random random) {
        this.random = random;
    }

    /** A source that is sampled by a second column of its key, which each eight neighbouring rows share. */
    static SourceModel ofSites(Random random) {
        var source = new SourceModel(random);
        source.schema = TableSchema.of(
                source.schema.withColumn(Column.of("site", ColumnType.BIGINT)).columns(), "url", "site");
        source.by = Sampling.of(source.schema, List.of("site"));
        return source;
    }

    static Key key(int number) {
        return Key.of(url(number));
    }

    private static String url(int number) {
        return "例.%03d/".formatted(number);
    }

    synchronized TableSchema schema() {
        return schema;
    }

    synchronized long now() {
        return now;
    }

    synchronized void addColumn() {
        int position = schema.columns().size();
        schema = schema.withColumn(new Column("added" + position, ColumnType.BIGINT, false, (long) position));
    }

    /** Commits some requests, each to a few different keys at one timestamp. */
    synchronized void write(int requests) {
        for (int request = 0; request < requests; request++) {
            now += 1 + random.nextLong(longestPause);
            random.ints(3, 0, KEYS).distinct().forEach(this::writeKey);
        }
    }

    private void writeKey(int number) {
        Key key = by.isRows() ? key(number) : Key.of(url(number), number / 8);
        var history = versions.computeIfAbsent(key, _ -> new TreeMap<>());
        boolean exists = !history.isEmpty() && history.lastEntry().getValue().isPresent();
        history.put(now, exists && random.nextInt(4) == 0 ? Optional.empty() : Optional.of(value(number)));
    }

    private ByteString value(int number) {
        List<Object> row = new ArrayList<>(Arrays.asList(
                orNull("l" + random.nextInt(4)),
                url(number),
                orNull(random.nextInt(150) == 0 ? 0 : 1 + random.nextInt(1000)),
                orNull(Micros.toInstant((now / SECOND + 60 - random.nextInt(900)) * SECOND)),
                orNull(random.nextInt(400) == 0 ? 1e300 : SCORES[random.nextInt(SCORES.length)]),
                orNull(BigDecimal.valueOf(random.nextInt(20_000) - 10_000, 2))));
        while (row.size() < schema.columns().size()) {
            row.add(schema.keyColumns().contains(row.size()) ? 0L : orNull(random.nextLong(100)));
        }
        return schema.encode(row);
    }

    private Object orNull(Object value) {
        return random.nextInt(8) == 0 ? null : value;
    }

    synchronized List<StoredRow> rows(KeyRange keys, HashBand hashes, long at) {
        List<StoredRow> rows = new ArrayList<>();
        for (Key key : keys(keys, hashes)) {
            var version = versions.get(key).floorEntry(at);
            if (version != null && version.getValue().isPresent()) {
                rows.add(StoredRow.newBuilder()
                        .setKey(key.toByteString())
                        .setValue(version.getValue().get())
                        .setCommitTimestamp(version.getKey())
                        .build());
            }
        }
        return rows;
    }

    synchronized List<RowChange> changes(KeyRange keys, HashBand hashes, long from, long to) {
        List<RowChange> changes = new ArrayList<>();
        for (Key key : keys(keys, hashes)) {
            versions.get(key).subMap(from, false, to, true).forEach((timestamp, after) -> {
                var change = RowChange.newBuilder().setKey(key.toByteString()).setTimestamp(timestamp);
                Map.Entry<Long, Optional<ByteString>> before = versions.get(key).lowerEntry(timestamp);
                if (before != null && before.getValue().isPresent()) {
                    change.setBeforeTimestamp(before.getKey());
                }
                after.ifPresent(change::setAfter);
                changes.add(change.build());
            });
        }
        return changes;
    }

    private List<Key> keys(KeyRange keys, HashBand hashes) {
        return versions.keySet().stream()
                .filter(key -> keys.contains(key)
                        && hashes.contains(
                                Key.of(key.values(schema.keyTypes()).getLast()).hash()))
                .toList();
    }
}
