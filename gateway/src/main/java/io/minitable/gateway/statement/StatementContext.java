package io.minitable.gateway.statement;

import io.minitable.client.Write;
import io.minitable.client.WriteResult;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.gateway.settings.KnownSettings;
import io.minitable.query.execute.HistoryRead;
import io.minitable.query.execute.Notice;
import io.minitable.query.execute.QueryContext;
import io.minitable.query.execute.QueryResult;
import io.minitable.query.execute.ReadSettings;
import io.minitable.query.execute.RowExpressions;
import io.minitable.query.execute.WatermarkPin;
import io.minitable.query.fetch.BlockSnapshot;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.scheduling.Requester;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.Namespace;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.parse.Parser;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.syntax.Expression;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.TypeName;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Table;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one attempt at one statement works with. */
public final class StatementContext {
    private static final String USER_SCHEMA = "public";

    private final Services services;
    private final SessionState session;

    private final UsedNames namespace;

    /** The one that the statement is bound in, or a slightly later one. */
    private final Catalog catalog;

    private final Cancellation cancellation;

    private boolean repeatable = true;
    private Predicate<Catalog> keepsMeaning = _ -> true;
    private boolean areRowsPutOff;
    private boolean ignoresSnapshot;
    private @Nullable BlockSnapshot ownSnapshot;
    private @Nullable WatermarkPin ownPin;

    /** As they were when the statement pinned its snapshot. */
    private @Nullable OwnRows ownRows;

    public StatementContext(Services services, SessionState session, Namespace namespace, Cancellation cancellation) {
        this.services = services;
        this.session = session;

        this.namespace = new UsedNames(namespace, session);
        this.catalog = services.cluster().catalog();
        this.cancellation = cancellation;
    }

    public Services services() {
        return services;
    }

    public SessionState session() {
        return session;
    }

    public Namespace namespace() {
        return namespace;
    }

    public Cancellation cancellation() {
        return cancellation;
    }

    /** Whether the statement could start again without the client or the data showing it. */
    public boolean isRepeatable() {
        return repeatable;
    }

    public void markUnrepeatable() {
        repeatable = false;
    }

    /** Keeps a statement that has begun to run from starting over in a catalog where its text would mean something else. */
    public void repeatOnlyIn(Predicate<Catalog> catalogs) {
        keepsMeaning = keepsMeaning.and(catalogs);
    }

    public boolean keepsMeaningIn(Catalog catalog) {
        return keepsMeaning.test(catalog);
    }

    /** For a cursor, whose answer is judged again when its first row is taken. */
    public void putOffRows() {
        areRowsPutOff = true;
    }

    public void markWritten() {
        markUnrepeatable();
        session.transaction().markWritten();
    }

    /** Notes that the transaction holds a write of the statement. */
    public void markHeld() {
        markUnrepeatable();
        session.settings().fixModes();
    }

    /**
     * Outside a block, commits what the transaction holds, and returns the commit timestamp, or 0 if no row was written.
     */
    public long commitHeld() {
        try {
            return session.transaction().commitImplicit(this);
        } catch (RuntimeException failure) {
            markUnrepeatable();
            throw failure;
        }
    }

    /**
     * The same, for a statement that has yet to do its work, and cannot while those writes are held. If that has truncated tables, it fails
     * with 42P01, so that the statement is bound anew.
     */
    public void commitEarly() {
        boolean truncates = !isInBlock() && held().definitions().count() > 0;
        commitHeld();
        if (truncates) {
            throw SqlState.UNDEFINED_TABLE.error("a table was truncated while this statement was planned");
        }
    }

    /** A context for other work within the time of this statement, whose writes do not keep this one from starting again. */
    StatementContext sibling() {
        return new StatementContext(services, session, namespace, cancellation);
    }

    /** Refuses a statement that reads these rows' commit timestamps, if its transaction has written one of them. */
    public void requireCommitted(long tableId, List<Key> keys) {
        if (held().hasAny(tableId, keys)) {
            throw noTimestampYet();
        }
    }

    /** For a statement that has waited for locks. It is bound anew, if it can be, when a rival has changed the table meanwhile. */
    public void requireUnchanged(Table.Stored table) {
        var _ = source(table);
        if (!definitionOf(table.id(), table.name())
                .schema()
                .columns()
                .equals(table.schema().columns())) {
            throw isRepeatable()
                    ? SqlState.UNDEFINED_COLUMN.error(
                            "\"" + table.name() + "\" was altered while this statement waited")
                    : held().changedMeanwhile(table.name());
        }
    }

    public static MinitableException noTimestampYet() {
        return SqlState.FEATURE_NOT_SUPPORTED.error(
                "a row has no " + TableSchema.COMMIT_TIMESTAMP + " until its transaction is committed",
                "Use autocommit, or read it after COMMIT.");
    }

    /** The name in the catalog of a table that users may change. */
    public static String userTable(Name name) {
        if (name.schema() != null && !name.schema().equals(USER_SCHEMA)) {
            throw new SqlState("3F000")
                    .error(
                            "schema \"" + name.schema() + "\" cannot hold tables",
                            "All tables are in the schema public.");
        } else if (TemporaryName.is(name.name())) {
            throw new SqlState("42939").error("the name \"" + name.name() + "\" is reserved for temporary tables");
        }
        return name.name();
    }

    /** The name in the catalog of a new table. */
    public String tableToCreate(Name name) {
        return inCatalog(session.searchPath().toCreate(name));
    }

    /** What the catalog calls the table or view that a name means, if it has it. Empty if no schema on the path can have it. */
    public Optional<String> findInCatalog(Name name) {
        return session.searchPath()
                .homeOf(
                        name,
                        schema -> schema == Schema.PUBLIC
                                ? confirmedCatalog().hasRelation(name.name())
                                : namespace
                                        .table(new Name(schema.sqlName(), name.name()))
                                        .isPresent())
                .map(schema -> inCatalog(new Name(schema.sqlName(), name.name())));
    }

    /** The same, but where that is empty it fails, or for IF EXISTS gives a notice. */
    public Optional<String> tableInCatalog(Name name, boolean ifExists) {
        Optional<String> found = findInCatalog(name);
        if (found.isEmpty()) {
            String missing = "relation \"" + name + "\" does not exist";
            if (!ifExists) {
                throw SqlState.UNDEFINED_TABLE.error(missing);
            }
            session.notice(missing + ", skipping");
        }
        return found;
    }

    public String tableInCatalog(Name name) {
        return tableInCatalog(name, false).orElseThrow();
    }

    private String inCatalog(Name withSchema) {
        return Name.TEMPORARY.equals(withSchema.schema())
                ? session.temporaries().inCatalog(withSchema.name())
                : userTable(withSchema);
    }

    /** The table that a procedure's argument names, either exactly or as SQL would write it. */
    public static Catalog.Table tableNamedBy(Catalog catalog, String text) {
        return catalog.table(text).orElseGet(() -> catalog.requireTable(userTable(Parser.parseName(text))));
    }

    /** The catalog by which a statement may say that something does not exist. */
    public Catalog confirmedCatalog() {
        return held().definitions().applyTo(services.controllers().confirmedCatalog(cancellation));
    }

    /** For a statement that can afford to ask the controllers first. */
    public Catalog newestCatalog() {
        return held().definitions().applyTo(services.controllers().newestCatalog(cancellation));
    }

    /** Whether the transaction began with {@code BEGIN}. */
    public boolean isInBlock() {
        return session.transaction().status() != Transaction.Status.NO_BLOCK;
    }

    public HeldBlock held() {
        return session.transaction().held();
    }

    public Catalog.Table definitionOf(long tableId, String name) {
        return held().definitions()
                .applyTo(services.cluster().catalog())
                .table(tableId)
                .orElseThrow(
                        () -> SqlState.UNDEFINED_TABLE.error("relation \"" + name + "\" was dropped or truncated"));
    }

    /**
     * The client's way to a table's rows, with the columns that the statement was bound to. The client's timestamps only rise, and so do those of each session.
     * This and its writes fail with 42P01 once another session has renamed the table.
     */
    public io.minitable.client.Table source(Table.Stored table) {
        Catalog.Table now = definitionOf(table.id(), table.name()).requireNoHistory();
        if (!UsedNames.hasName(now, table.name()) && !held().definitions().hasRenamed(table.id())) {
            throw UsedNames.ended(table.name());
        }
        // A kept plan comes here on a thread that must not wait, and so only with the columns whose starts it has
        // waited for.
        services.awaitStart(
                now.schema().equals(table.schema())
                        ? now.startMicros()
                        : now.descriptor().getRenamedMicros(),
                cancellation);
        io.minitable.client.Table shared = services.client().table(new Catalog.Table(now.descriptor(), table.schema()));
        return session.transaction().sentWrites().own(shared).interruptedBy(cancellation::check);
    }

    /** Gives writes to the client in the way that {@code sender} does, and keeps the session's later statements behind them. */
    public List<CompletableFuture<WriteResult>> send(
            io.minitable.client.Table table,
            List<Write> writes,
            Function<List<Write>, List<CompletableFuture<WriteResult>>> sender) {
        requireMayWriteTo(table);
        if (session.quota().isChargedFor(table.name())) {
            session.quota().charge(table.id(), TemporaryQuotas.sizeOf(writes));
        }
        return session.transaction().sentWrites().add(table, writes, sender.apply(writes));
    }

    /** For the moment at which rows take effect. The user may have been dropped, or lost a right, since their statement began. */
    public void requireMayWriteTo(io.minitable.client.Table table) {
        if (session.privilege() == Privilege.ANALYST && !session.owns(definitionOf(table.id(), table.name()))) {
            session.require(Privilege.WRITER, "table " + table.name());
        }
    }

    /** Blocks until no write of an earlier statement can still take effect. */
    public void awaitEarlierWrites() {
        session.transaction().sentWrites().settle(cancellation);
    }

    /** The same, if the query reads a user's table. Others must work while a tablet is down. */
    void awaitEarlierWrites(BoundQuery query) {
        if (!session.transaction().sentWrites().areSettled() && readsStoredTable(query)) {
            awaitEarlierWrites();
        }
    }

    static boolean readsStoredTable(BoundQuery query) {
        return readsStoredTable(query.relation());
    }

    private static boolean readsStoredTable(Relation query) {
        return Trees.scans(query).stream().anyMatch(scan -> scan.table() instanceof Table.Stored);
    }

    public QueryContext queryContext() {
        return queryContext(session.settings().reads());
    }

    private QueryContext queryContext(ReadSettings reads) {
        return new QueryContext(
                        reads,
                        ownPin == null ? session.transaction().pin() : ownPin,
                        ownSnapshot == null && !ignoresSnapshot
                                ? session.transaction().snapshot()
                                : ownSnapshot,
                        session.seenWatermark(),
                        new Requester(session.user(), session.processId()),
                        cancellation)
                .checkedBy(this::requireUnendedNames);
    }

    /** For a read that has gone past {@link #query}. It does not block. */
    void requireUnended(Table.Stored table) {
        if (UsedNames.hasEnded(table, catalog, services.cluster().catalog())) {
            throw UsedNames.ended(table.name());
        }
    }

    /** Whatever was written after a name had ended is shown only once this gateway's catalog has that end. */
    private void requireUnendedNames() {
        namespace.requireUnended(catalog, services.controllers().currentCatalog(cancellation));
    }

    /**
     * Makes all the statement's queries from now on, which are parts of this one, read one state. The caller closes the result, and calls
     * {@link #releaseOwnRows}.
     */
    public BlockSnapshot pin(BoundQuery query) {
        ownRows = OwnRows.of(this, query.relation(), session.settings().reads(), OwnRows.Purpose.PARTS);
        Relation seen = ownRows.applyTo(query).relation();
        SerializableReads.lock(this, seen, session.settings().reads());
        ownSnapshot = readsStoredTable(seen) ? services.queries().pin(seen, queryContext()) : new BlockSnapshot();
        ownPin = Objects.requireNonNullElseGet(session.transaction().pin(), WatermarkPin::new);
        return ownSnapshot;
    }

    /** Ends what {@link #pin} has begun, and lets go of the transaction's rows that it has copied. */
    public void releaseOwnRows() {
        if (ownRows != null) {
            ownRows.close();
        }
        ownRows = null;
        ownSnapshot = null;
        ownPin = null;
    }

    /** Starts a user's query, and passes on its notices and its watermark. */
    public Rows query(BoundQuery query) {
        return query(query, readsFor(query));
    }

    /** The settings under which a user's query is answered. */
    ReadSettings readsFor(BoundQuery query) {
        return HistoryRead.settingsFor(
                query, session.settings().reads(), services.cluster().catalog());
    }

    private Rows query(BoundQuery query, ReadSettings reads) {
        awaitEarlierWrites(query);
        return session.transaction().read(() -> open(query, reads));
    }

    /** Starts a query that a statement needs for itself, and to which the session's sample does not apply. */
    public Rows compute(BoundQuery query) {
        return open(query, session.settings().reads().withSample(null));
    }

    /** The same for a scan of the rows to change, if their commit timestamps serve only as the changes' conditions. */
    public Rows computeChanges(BoundQuery query) {
        return open(query, session.settings().reads().withSample(null), OwnRows.Purpose.CHANGES);
    }

    /** Starts a query whose rows are to be written: the session's estimates if it reads a part of the rows, and otherwise the source's. */
    public Rows toSave(BoundQuery query) {
        Rate sample = session.settings().reads().sample();
        boolean isEstimate = sample != null && !sample.isWhole() && readsStoredTable(query);
        return isEstimate ? query(query, session.settings().reads().forSaving()) : compute(query);
    }

    /** Starts a query of the source as it is now, however much it reads, and whatever the isolation level. */
    public Rows scanWhole(BoundQuery query) {
        ignoresSnapshot = true;
        return open(query, ReadSettings.DEFAULTS.allowingLargeScans());
    }

    private QueryResult start(BoundQuery query, ReadSettings reads) {
        return reads.sample() != null && readsStoredTable(query)
                ? services.panels().count(session, () -> startUncounted(query, reads))
                : startUncounted(query, reads);
    }

    private QueryResult startUncounted(BoundQuery query, ReadSettings reads) {
        if (!readsStoredTable(query)) {
            return services.queries().open(query, queryContext(reads));
        }
        SerializableReads.lock(this, query.relation(), reads);
        held().locks().noteRead();
        QueryStart start = QueryStart.of(query.relation(), catalog, namespace.startOfViews());
        services.awaitStart(start.micros(), cancellation);
        QueryContext context = queryContext(start.restrict(reads));
        if (context.snapshot() != null && reads.readAt().isEmpty()) {
            start.requireIn(context.snapshot());
        }
        QueryResult result;
        try {
            result = services.queries().open(query, context);
        } catch (MinitableException failure) {
            throw start.explain(failure);
        }
        try {
            // A sample that does not reach back so far has said so by now, with its own reason.
            start.requireReachedBy(reads);
            // A read of the source checks its names as soon as it is pinned.
            if (result.watermark().isPresent() && isRepeatable()) {
                requireUnendedNames();
            }
            return result;
        } catch (RuntimeException failure) {
            result.close();
            throw failure;
        }
    }

    private Rows open(BoundQuery query, ReadSettings reads) {
        return open(query, reads, OwnRows.Purpose.QUERY);
    }

    private Rows open(BoundQuery query, ReadSettings reads, OwnRows.Purpose purpose) {
        Optional<List<@Nullable Object[]>> constants = RowExpressions.constantRows(query.relation(), query.variables());
        if (constants.isPresent()) {
            return Rows.of(constants.get());
        }
        if (ownRows != null) {
            return rowsOf(start(ownRows.applyTo(query), reads), () -> {});
        }
        OwnRows own = OwnRows.of(this, query.relation(), reads, purpose);
        try {
            return rowsOf(start(own.applyTo(query), reads), own::close);
        } catch (RuntimeException failure) {
            own.close();
            throw failure;
        }
    }

    private Rows rowsOf(QueryResult result, Runnable afterClose) {
        Runnable beforeEach = () -> {
            result.release().ifPresent(this::send);
            markIfAging(result);
        };
        var rows = new QueryRows(result, beforeEach, afterClose);
        if (result.watermark().isEmpty()) {
            // A listing first meets its tablets here, while the statement can still start over with a newer catalog.
            rows = rows.readAhead();
        } else if (!areRowsPutOff) {
            // That judges the answer for the last time, so that the one notice below is true of it.
            rows = new QueryRows(result, () -> {}, afterClose).readAhead();
            markIfAging(result);
        }
        result.notices().forEach(this::send);
        result.watermark()
                .ifPresent(watermark ->
                        session.settings().publish(KnownSettings.LAST_WATERMARK, Long.toString(watermark)));
        return rows;
    }

    private void markIfAging(QueryResult result) {
        if (result.watermark().isPresent()) {
            session.connection().output().markAging();
        }
    }

    private void send(Notice notice) {
        if (notice.isWarning()) {
            // It may be the only sign that an answer is stale. Behind a pooler, client_min_messages may be another
            // client's.
            session.connection().output().warning(new SqlState("01000"), notice.message());
        } else {
            session.notice(notice.message());
        }
    }

    /** Binds arguments, each cast to its type, for {@link #values}. */
    public BoundQuery bindValues(List<Expression> expressions, List<PgType> types, Parameters parameters) {
        List<Query.Item> items = new ArrayList<>();
        for (int i = 0; i < types.size(); i++) {
            PgType type = types.get(i);
            TypeName name =
                    new TypeName((type.isArray() ? type.element() : type).catalogName(), List.of(), type.isArray());
            items.add(new Query.Item(new Expression.Cast(expressions.get(i), name), null));
        }
        return Binder.bindQuery(Query.select(items, List.of(), null), namespace, parameters);
    }

    /** {@link #values} reads the source, and an estimate would pass for exact in the statement that gets them. */
    public void requireNoReadPastSample(BoundQuery arguments) {
        Rate sample = session.settings().reads().sample();
        if (sample != null && !sample.isWhole() && readsStoredTable(arguments)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "an argument cannot read a table while minitable.sample is set",
                    "Put the subquery into the prepared statement.");
        }
    }

    public List<@Nullable Object> values(BoundQuery bound) {
        awaitEarlierWrites(bound);
        try (Rows rows = session.transaction().read(() -> compute(bound))) {
            @Nullable Object[] row = rows.next();
            if (row == null || rows.next() != null) {
                throw SqlState.FEATURE_NOT_SUPPORTED.error("set-returning functions are not allowed here");
            }
            return Arrays.asList(row);
        }
    }

    /** For IF EXISTS and IF NOT EXISTS: with {@code skip}, the one error becomes a notice. */
    public void awaitChange(CompletableFuture<String> change, SqlState skippable, boolean skip) {
        try {
            awaitChange(change);
        } catch (MinitableException failure) {
            if (!skip || !failure.is(skippable)) {
                throw failure;
            }
            session.notice(failure.getMessage() + ", skipping");
        }
    }

    /** Waits for a change that the controllers make, and passes on what they have to say. */
    public void awaitChange(CompletableFuture<String> change) {

        try {
            String notice = cancellation.await(change);
            markWritten();
            if (!notice.isEmpty()) {
                session.notice(notice);
            }
        } catch (MinitableException failure) {
            if (change.isCompletedExceptionally()) {
                throw noted(MinitableException.from(change.exceptionNow()));
            }
            change.cancel(false);
            services.controllers().commands().cancellationsLapsed().join();
            throw noted(SqlState.OUTCOME_UNKNOWN.error("the change may still be made: " + failure.getMessage()));
        }
    }

    /** Has the client carry the doubt over a change of definitions that has ended with this failure, if there is any. */
    public MinitableException noted(MinitableException failure) {
        if (failure.is(SqlState.OUTCOME_UNKNOWN)) {
            session.commandInDoubt().note(services.controllers().commands().outcomes());
        }
        return failure;
    }
}
