package io.minitable.lab.features;

import static java.util.Objects.requireNonNull;

import io.minitable.client.MinitableClient;
import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.KeyRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Through the Java client. What SQL does in one statement is here a read, and a write on the condition that it still holds. */
record JavaShop(MinitableClient client, Table table, Orders orders) implements Shop {
    private static final int QUANTITY = Orders.NAMES.indexOf("quantity");
    private static final int WEIGHT = Orders.NAMES.indexOf("weight");
    private static final int WRITES_A_CALL = 1_000;

    @Override
    public long get(String account, long id) {
        return hashes(table.get(table.key(account, id)).join().stream());
    }

    @Override
    public long list(String account) {
        return hashes(table.scan(KeyRange.withColumns(table.schema().keyPrefix(List.of(account)))));
    }

    @Override
    public long listAll() {
        return hashes(table.scan(KeyRange.ALL));
    }

    private static long hashes(Stream<Row> rows) {
        return rows.mapToLong(row -> row.values().hashCode()).sum();
    }

    @Override
    public long insert(List<List<@Nullable Object>> rows, Batching batching) {
        return writeAll(rows.stream().map(this::insertion));
    }

    /** The program makes the rows that the files hold, and so parses nothing. */
    @Override
    public long load(OrderFiles files) {
        return writeAll(LongStream.range(0, files.rows()).mapToObj(orders::row).map(this::insertion));
    }

    private Write insertion(List<@Nullable Object> row) {
        return Write.insert(table.schema().keyOf(row), table.schema().valueOf(row));
    }

    @Override
    public long edit(String account, long id, Edit edit) {
        return writeAll(table.get(table.key(account, id)).join().stream().map(row -> edited(row, edit)));
    }

    @Override
    public long addOneToAll() {
        return writeAll(table.scan(KeyRange.ALL).map(row -> edited(row, Edit.ADD_ONE)));
    }

    private Write edited(Row row, Edit edit) {
        Map<Integer, Object> changes = edit == Edit.ADD_ONE
                ? Map.of(QUANTITY, (Integer) requireNonNull(row.values().get(QUANTITY)) + 1)
                : Map.of(WEIGHT, Math.sqrt((Double) requireNonNull(row.values().get(WEIGHT))));
        return Write.update(row.key(), table.schema().patchOf(changes)).ifUnchangedSince(row.commitTimestamp());
    }

    @Override
    public long deleteAccounts(String prefix) {
        KeyRange keys = new KeyRange(
                table.schema().keyPrefix(List.of(prefix)), table.schema().keyPrefix(List.of(prefix + "~")));
        return writeAll(table.scan(keys).map(row -> Write.delete(row.key())));
    }

    private long writeAll(Stream<Write> writes) {
        List<CompletableFuture<WriteResult>> results = new ArrayList<>();
        writes.gather(Gatherers.windowFixed(WRITES_A_CALL)).forEach(batch -> results.addAll(table.writeAll(batch)));
        return results.stream().filter(result -> result.join().applied()).count();
    }

    @Override
    public void close() {
        client.close();
    }
}
