package io.minitable.workload.corpus;

import com.google.common.collect.Lists;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.core.ColumnType;
import io.minitable.core.KeyRange;
import io.minitable.core.TableSchema;
import java.sql.SQLException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Works out a table's churn before a run, so that making rows takes nothing from the run. No key changes twice.
 *
 * <p>A table whose key is one integer is a log: half of the changes append and half expire its first rows. Any other has
 * 30% inserts, 55% updates and 15% deletes. A written row is stamped with the present time, in the column of times that
 * the panels name most often, so that every window sees changes.
 */
public final class Changes {
    private static final int READS_AT_ONCE = 2_000;

    private final Table table;
    private final TableSchema schema;
    private final Optional<Integer> timeColumn;
    private final List<Change> all = new ArrayList<>();

    /** An insert has only the generated row, a delete only the one before, and an update mixes the two. */
    public record Change(@Nullable Row before, @Nullable Row generated) {}

    /** The numbers of the rows that one part of a workload may change, and that of the first row which it adds. */
    public record Share(int part, long firstLoaded, long lastLoaded, long firstNew) {}

    public Changes(Corpus corpus, GeneratedRows generated, int count, Share share, RandomGenerator random)
            throws SQLException {
        table = generated.client().table(generated.table().name());
        schema = table.schema();
        timeColumn = schema.valueColumns().stream()
                .filter(column -> is(column, ColumnType.TIMESTAMPTZ, ColumnType.TIMESTAMP))
                .max(Comparator.comparingLong(column -> corpus.panels().stream()
                        .mapToLong(panel ->
                                panel.mentions(schema.columns().get(column).name()))
                        .sum()));
        if (schema.keyColumns().size() == 1
                && is(schema.keyColumns().getFirst(), ColumnType.BIGINT, ColumnType.INTEGER)) {
            appendAndExpire(generated.numbered(List.of(share.firstNew), count / 2 + 1), share.part);
        } else {
            int existing = (int) Math.min(share.lastLoaded - share.firstLoaded + 1, count * 7L / 10 + 1);
            mix(
                    generated.numbered(List.of(share.firstNew), count * 3L / 10 + 1),
                    generated.numbered(
                            List.of(random.nextLong(share.firstLoaded, share.lastLoaded - existing + 2)), existing),
                    random);
        }
    }

    private boolean is(int column, ColumnType... types) {
        return List.of(types).contains(schema.columns().get(column).type());
    }

    private void appendAndExpire(List<Row> fresh, long part) {
        List<Row> oldest = table.scan(KeyRange.ALL)
                .skip(part * fresh.size())
                .limit(fresh.size())
                .toList();
        for (int i = 0; i < oldest.size(); i++) {
            all.add(new Change(null, fresh.get(i)));
            all.add(new Change(oldest.get(i), null));
        }
    }

    private void mix(List<Row> fresh, List<Row> loaded, RandomGenerator random) {
        fresh.forEach(row -> all.add(new Change(null, row)));
        for (List<Row> some : Lists.partition(loaded, READS_AT_ONCE)) {
            List<CompletableFuture<Optional<Row>>> reads =
                    some.stream().map(row -> table.get(row.key())).toList();
            for (int i = 0; i < some.size(); i++) {
                Row before = reads.get(i).join().orElse(null);
                if (before == null) {
                    all.add(new Change(null, some.get(i)));
                } else if (random.nextInt(70) < 15) {
                    all.add(new Change(before, null));
                } else {
                    all.add(new Change(before, fresh.get(random.nextInt(fresh.size()))));
                }
            }
        }
        Collections.shuffle(all, random);
    }

    /** Keeps the key, the text and the times, and takes the rest from the other row. */
    private List<@Nullable Object> updated(Row before, Row other) {
        List<@Nullable Object> values = new ArrayList<>(before.values());
        List<@Nullable Object> others = other.values();
        for (int column : schema.valueColumns()) {
            if (!is(column, ColumnType.TEXT, ColumnType.DATE, ColumnType.TIMESTAMP, ColumnType.TIMESTAMPTZ)) {
                values.set(column, others.get(column));
            }
        }
        return values;
    }

    public Table table() {
        return table;
    }

    public List<Change> all() {
        return all;
    }

    /** The write applies only to the row that the change was made for, so that row is the one that it replaced. */
    public Write write(Change change, Instant now) {
        Row before = change.before;
        if (change.generated == null) {
            Row deleted = Objects.requireNonNull(before);
            return Write.delete(deleted.key()).ifUnchangedSince(deleted.commitTimestamp());
        }
        List<@Nullable Object> row =
                before == null ? new ArrayList<>(change.generated.values()) : updated(before, change.generated);
        timeColumn.ifPresent(column ->
                row.set(column, is(column, ColumnType.TIMESTAMP) ? LocalDateTime.ofInstant(now, ZoneOffset.UTC) : now));
        return before == null
                ? Write.insert(schema.keyOf(row), schema.valueOf(row))
                : Write.put(before.key(), schema.valueOf(row)).ifUnchangedSince(before.commitTimestamp());
    }
}
