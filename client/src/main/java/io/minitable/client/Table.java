package io.minitable.client;

import com.google.protobuf.MessageLite;
import io.minitable.core.CellSet;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.ColumnsMark;
import io.minitable.protocol.GetRequest;
import io.minitable.protocol.GetResponse;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.ScanRequest;
import io.minitable.protocol.ScanResponse;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.SweepRequest;
import io.minitable.protocol.SweptPage;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.WriteRequest;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One table, with the columns that it had when it was opened. Any thread may use it. After the table is dropped or
 * truncated, operations fail with 42P01, as writes do after it is renamed: open it again.
 *
 * <p>A bad value is thrown at once, and nothing is sent. All else is reported through the future, as a
 * {@link io.minitable.core.MinitableException}: 40003 if a write may or may not have been applied, and otherwise nothing
 * was written. Futures complete on the client's own thread, so their callbacks must not block. Giving a write blocks
 * while too many are unfinished.
 */
public final class Table {
    private static final int ROWS_A_PAGE = 4_000;
    private static final Duration PAGE_TIMEOUT = Duration.ofSeconds(5);

    private final Catalog.Table table;
    private final TableSession session;
    private final Giver giver;

    /** Whether it is given writes whose bytes a program has made. */
    private final boolean checksShapes;

    /** Null for a gateway's table, and for one that was never altered, of which no column can be forgotten. */
    private final @Nullable ColumnsMark mark;

    private final @Nullable ColumnsMark markOfWrites;

    /** Some rows of a scan, and the keys that are still to be read. */
    public record Page(List<Row> rows, Optional<KeyRange> rest) {}

    /**
     * Bounds a read of many rows.
     *
     * @param leastValueBytes rows whose values are shorter count as absent
     * @param averageBytes if some neighbouring keys' rows take more for each key, the read fails with 54000; 0 for no limit
     */
    public record RowSizes(int leastValueBytes, int averageBytes) {}

    Table(Catalog.Table table, TableSession session, boolean checksShapes, @Nullable ColumnsMark mark) {
        this.checksShapes = checksShapes;
        this.table = table;
        this.session = session;
        this.giver = session.plainGiver();
        this.mark = mark;
        this.markOfWrites = withDrops(mark == null ? markOfName(table) : mark, table);
    }

    /** Tablets take the writes to a renamed table only from those who know of that. */
    private static @Nullable ColumnsMark markOfName(Catalog.Table table) {
        long renamed = table.descriptor().getRenamedVersion();
        return renamed == 0
                ? null
                : ColumnsMark.newBuilder().setAlteredVersion(renamed).build();
    }

    /** A rollback can bring back a dropped column, whose cell every write clears. It cannot if the table was made without it. */
    private static @Nullable ColumnsMark withDrops(@Nullable ColumnsMark mark, Catalog.Table table) {
        CellSet dropped = table.schema().droppedCells();
        return dropped.isEmpty() || table.descriptor().getAlteredVersion() == 0
                ? mark
                : (mark == null ? ColumnsMark.newBuilder() : mark.toBuilder())
                        .setDroppedCells(dropped.bits())
                        .build();
    }

    private Table(Table same, Giver giver) {
        this.checksShapes = same.checksShapes;
        this.table = same.table;
        this.session = same.session;
        this.giver = giver;
        this.mark = same.mark;
        this.markOfWrites = same.markOfWrites;
    }

    /**
     * This table, but a call that blocks for room runs the check now and then, and gives up once that throws. It throws the
     * same if it has given no write yet. Otherwise the writes that are left fail with it.
     */
    public Table interruptedBy(Runnable newCheck) {
        return new Table(this, new Giver(giver.caller(), giver.deadline(), newCheck, giver.lockPatience()));
    }

    /** This table, but its writes carry these deadlines. */
    public Table writingBy(WriteDeadline newDeadline) {
        return new Table(this, new Giver(giver.caller(), newDeadline, giver.check(), giver.lockPatience()));
    }

    /** This table, for a caller that does not keep to one thread. */
    public Table calledBy(Caller caller) {
        return new Table(this, new Giver(() -> caller, giver.deadline(), giver.check(), giver.lockPatience()));
    }

    /** For gateways: this table, but a write outside a chain that has waited so long for a lock fails with {@link KeyLockedException}. */
    public Table waitingForLocks(Duration lockPatience) {
        return new Table(this, new Giver(giver.caller(), giver.deadline(), giver.check(), lockPatience));
    }

    public String name() {
        return table.name();
    }

    public long id() {
        return table.id();
    }

    public TableSchema schema() {
        return table.schema();
    }

    /** The key with these values, in the order of the primary key. */
    public Key key(Object... values) {
        return schema().key(Arrays.asList(values));
    }

    /** Writes a whole row, given in column order, whether or not it exists. */
    public CompletableFuture<WriteResult> put(List<? extends @Nullable Object> row) {
        return give(Write.put(schema().keyOf(row), schema().valueOf(row)));
    }

    /** Writes a whole row, unless its key exists. */
    public CompletableFuture<WriteResult> insert(List<? extends @Nullable Object> row) {
        return give(Write.insert(schema().keyOf(row), schema().valueOf(row)));
    }

    /** Sets the named columns of the row, if it exists. */
    public CompletableFuture<WriteResult> update(Key key, Map<String, ? extends @Nullable Object> changes) {
        Map<Integer, @Nullable Object> byPosition = new HashMap<>();
        changes.forEach((column, value) -> byPosition.put(schema().positionOf(column), value));
        return give(named(Write.update(key, schema().patchOf(byPosition))));
    }

    public CompletableFuture<WriteResult> delete(Key key) {
        return give(Write.delete(key));
    }

    /** Deletes the row, and counts as applied even if there was none. */
    public CompletableFuture<WriteResult> erase(Key key) {
        return give(Write.erase(key));
    }

    private CompletableFuture<WriteResult> give(Write own) {
        return session.write(List.of(own.marked(markOfWrites)), giver).getFirst();
    }

    /** The writes as their tables send them. Throws if one is not fit for its table. */
    static List<TableWrite> checkedAll(List<TableWrite> writes) {
        return writes.stream()
                .map(each -> new TableWrite(each.table(), each.table().checked(each.write())))
                .toList();
    }

    TableSession session() {
        return session;
    }

    WriteDeadline deadline() {
        return giver.deadline();
    }

    boolean isSampled() {
        return table.descriptor().getBandsCount() > 0;
    }

    /** About what share of its rows tablets captured when it was opened. */
    double sampledFraction() {
        double fraction = 0;
        for (BandDescriptor band : table.descriptor().getBandsList()) {
            fraction += ((band.getHashes().getLast() - band.getHashes().getFirst()) >>> 1) / 0x1p63;
        }
        return fraction;
    }

    private Write checked(Write write) {
        if (!checksShapes) {
            return write.marked(markOfWrites);
        }
        WriteShapes.require(write, schema());
        return named(write).marked(markOfWrites);
    }

    private List<Write> checked(List<Write> writes) {
        List<Write> given = List.copyOf(writes);
        return checksShapes || markOfWrites != null
                ? given.stream().map(this::checked).toList()
                : given;
    }

    /** A patch names each column that it sets, even to NULL. A whole row has to give something for every column. */
    private Write named(Write write) {
        return write.kind() == Mutation.Kind.UPDATE ? write.naming(schema().cellsSetBy(write.value())) : write;
    }

    public CompletableFuture<WriteResult> write(Write write) {
        return session.write(List.of(checked(write)), giver).getFirst();
    }

    /** As {@link #write}, but where that would block for room, this gives nothing and writes nothing. */
    public Optional<CompletableFuture<WriteResult>> tryWrite(Write write) {
        return session.tryWrite(checked(write), giver);
    }

    /** Gives the writes together, so that those for one tablet share a request. Each succeeds or fails by itself. */
    public List<CompletableFuture<WriteResult>> writeAll(List<Write> writes) {
        return session.write(checked(writes), giver);
    }

    /**
     * Applies the writes one after another, with rising timestamps. Neighbours in the list that share a tablet share a
     * request. A later write to one of their keys waits until the list has come to that key.
     *
     * <p>Those behind one that fails, fail with it, and are applied only if it was, which 40003 leaves open. Cancelling a
     * write whose turn has not come cancels those behind it too.
     */
    public List<CompletableFuture<WriteResult>> writeInOrder(List<Write> writes) {
        return session.writeChain(checked(writes), giver.deadline(), WriteRequest.Order.RISING, giver.check());
    }

    /** As {@link #writeInOrder}, but those behind a write whose condition does not hold are not applied either. */
    public List<CompletableFuture<WriteResult>> writeUntilMiss(List<Write> writes) {
        return session.writeChain(
                checked(writes), giver.deadline(), WriteRequest.Order.RISING_UNTIL_MISS, giver.check());
    }

    /** Reads the row as it is now. */
    public CompletableFuture<Optional<Row>> get(Key key) {
        return get(key, 0);
    }

    /** As the other {@code get}, but fails with 54000 if the row takes more than this. */
    public CompletableFuture<Optional<Row>> get(Key key, int maxBytes) {
        return call(new TabletCall<>(
                        key,
                        TabletMethods.GET,
                        tablet -> newGet().setTableId(id())
                                .setTabletId(tablet.getTabletId())
                                .addKeys(key.toByteString())
                                .setMaxBytes(maxBytes)
                                .build(),
                        response -> Optional.of(response.getRedirect()).filter(_ -> response.hasRedirect()),
                        Attempts.PATIENCE))
                .thenApply(this::onlyRow);
    }

    /** Reads each key's row as {@link #get} does, with fewer requests. The rows are not of one moment. */
    public CompletableFuture<List<Optional<Row>>> getAll(List<Key> keys) {
        return getAll(keys, new RowSizes(0, 0));
    }

    /** As the other {@code getAll}, for a caller that must know how much memory the rows can take. */
    public CompletableFuture<List<Optional<Row>>> getAll(List<Key> keys, RowSizes sizes) {
        List<Key> asked = List.copyOf(keys);
        return session.read(schema(), asked, sizes, newGet().build())
                .thenApply(found -> asked.stream()
                        .map(key -> Optional.ofNullable(found.get(key)))
                        .toList());
    }

    private GetRequest.Builder newGet() {
        GetRequest.Builder request = GetRequest.newBuilder();
        generating().ifPresent(request::setGenerating);
        return mark == null ? request : request.setColumnsMark(mark);
    }

    private ScanRequest.Builder newScan() {
        ScanRequest.Builder request = ScanRequest.newBuilder();
        generating().ifPresent(request::setGenerating);
        return mark == null ? request : request.setColumnsMark(mark);
    }

    /** What tablets need to compute generated columns for a program. A gateway computes its own. */
    private Optional<SchemaDescriptor> generating() {
        return checksShapes && !schema().generatedColumns().isEmpty()
                ? Optional.of(table.descriptor().getSchema())
                : Optional.empty();
    }

    private Optional<Row> onlyRow(GetResponse response) {
        return response.getRowsCount() == 0
                ? Optional.empty()
                : Optional.of(Row.of(schema(), response.getRows(0), response.getCells()));
    }

    /** The rows in the range, in key order. Each page is read when the stream needs it, as it is then. */
    public Stream<Row> scan(KeyRange keys) {
        return Stream.iterate(
                        Optional.of(new Page(List.of(), Optional.of(keys))),
                        Optional::isPresent,
                        page -> page.flatMap(Page::rest).map(rest -> Futures.await(scanPage(rest, ROWS_A_PAGE))))
                .flatMap(page -> page.orElseThrow().rows().stream());
    }

    /** Up to this many rows from the start of the range. A page may be short, or empty, before the range ends. */
    public CompletableFuture<Page> scanPage(KeyRange keys, int maxRows) {
        return scanPage(keys, maxRows, 0);
    }

    /** As the other {@code scanPage}, with at most so many bytes. Fails with 54000 if the first row takes more. */
    public CompletableFuture<Page> scanPage(KeyRange keys, int maxRows, int maxBytes) {
        return call(new TabletCall<>(
                        keys.start(),
                        TabletMethods.SCAN,
                        tablet -> newScan()
                                .setTableId(id())
                                .setTabletId(tablet.getTabletId())
                                .setKeys(Messages.of(keys))
                                .setMaxRows(maxRows)
                                .setMaxBytes(maxBytes)
                                .build(),
                        response -> Optional.of(response.getRedirect()).filter(_ -> response.hasRedirect()),
                        PAGE_TIMEOUT))
                .thenApply(response -> page(keys, response));
    }

    private Page page(KeyRange keys, ScanResponse response) {
        return new Page(
                response.getRowsList().stream()
                        .map(row -> Row.of(schema(), row, response.getCells()))
                        .toList(),
                response.hasResumeKey()
                        ? KeyRange.between(Key.from(response.getResumeKey()), keys.end())
                        : Optional.empty());
    }

    /**
     * For gateways: has a tablet delete one page of rows. It waits while the server is busy with others, unless {@link #interruptedBy}.
     * It keeps no order with this client's other writes.
     */
    public CompletableFuture<SweptPage> sweep(SweepRequest request) {
        return session.sweep(
                request.toBuilder()
                        .setRenamedVersion(table.descriptor().getRenamedVersion())
                        .build(),
                giver.deadline(),
                giver.check());
    }

    /** For gateways: the latest start that the client has {@linkplain MinitableClient#awaitStart waited for}. No pin may lie below it. */
    public long latestStart() {
        return session.latestStart();
    }

    /** Makes any read of a tablet's leader, with the client's routing and retries. Cancelling it ends the retries. */
    public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(TabletCall<Q, R> call) {
        return session.call(call);
    }

    /** The address of a node that has just answered as the leader of the key's tablet. */
    public CompletableFuture<String> leaderAddress(Key key) {
        return scanPage(KeyRange.only(key), 1)
                .thenCompose(_ -> knownLeader(KeyRange.only(key)))
                .thenApply(
                        known -> known.orElseThrow(() -> SqlState.UNAVAILABLE.error("the tablet is not where it was")));
    }

    /** The leader's address, if the client believes that one tablet holds all the keys. It asks nobody, and may be wrong. */
    public CompletableFuture<Optional<String>> knownLeader(KeyRange keys) {
        return session.knownLeader(keys);
    }

    /** The range, cut where the client believes that tablets meet, in key order. It asks nobody, and may be wrong. */
    public CompletableFuture<List<KeyRange>> knownPieces(KeyRange keys) {
        return session.knownPieces(keys);
    }

    /** The tablets that hold the range, in key order, as the controllers know them now. */
    public CompletableFuture<List<TabletRoute>> tablets(KeyRange keys) {
        return session.tablets(keys);
    }
}
