package io.minitable.gateway.catalog;

import io.minitable.core.ClusterVersion;
import io.minitable.gateway.statement.Schema;
import io.minitable.gateway.statement.SearchPath;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.SessionState;
import io.minitable.gateway.statement.TemporaryTables;
import io.minitable.gateway.statement.Transaction;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.TemporaryName;
import io.minitable.sql.bind.Namespace;
import io.minitable.sql.bind.Routine;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.tree.Table;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.Optional;
import java.util.function.IntConsumer;
import java.util.stream.Stream;

/** Resolves the names in one statement. It waits for one whose start has yet to come. */
public final class SessionNamespace implements Namespace {
    private final Catalog catalog;
    private final SessionView view;
    private final SearchPath path;
    private final Instant created = Instant.now();
    private boolean hasRoutines = true;

    private IntConsumer treeSizes = _ -> {};

    public SessionNamespace(Services services, SessionState session, Catalog catalog, Cancellation cancellation) {
        this.view = new SessionView(services, session, cancellation);
        this.path = session.searchPath();
        this.catalog = view.asSeen(catalog);
    }

    /** Passes on what {@link #noteTreeSize} hears. */
    public SessionNamespace reportingTo(IntConsumer listener) {
        treeSizes = listener;
        return this;
    }

    @Override
    public void noteTreeSize(int parts) {
        treeSizes.accept(parts);
    }

    /** Makes this a namespace in which binding has no effects. Routines have some, such as {@code set_config}. */
    public Namespace withoutRoutines() {
        hasRoutines = false;
        return this;
    }

    @Override
    public Optional<Table> table(Name name) {
        return homeOf(name).flatMap(schema -> switch (schema) {
            case PUBLIC, PG_TEMP -> inCatalog(schema, name).flatMap(this::stored);
            case PG_CATALOG, INFORMATION_SCHEMA, MINITABLE ->
                systemTable(schema, name).map(table -> table.open(view));
        });
    }

    @Override
    public Optional<ViewDescriptor> view(Name name) {
        return homeOf(name)
                .flatMap(schema -> inCatalog(schema, name))
                .flatMap(inCatalog -> catalogFor(inCatalog).views().named(inCatalog))
                .filter(found -> !found.hasFunction())
                .map(found -> {
                    view.services().awaitStart(found.getStartMicros(), view.cancellation());
                    return found;
                });
    }

    /** A temporary view names its session's other temporary relations as the catalog does. No other session can. */
    private Optional<String> inCatalog(Schema schema, Name name) {
        TemporaryTables.OfSession own = view.session().temporaries();
        if (TemporaryName.is(name.name())) {
            return Optional.of(name.name())
                    .filter(_ ->
                            schema == Schema.PUBLIC && own.nameOf(name.name()).isPresent());
        }
        return switch (schema) {
            case PUBLIC -> Optional.of(name.name());
            case PG_TEMP -> Optional.of(own.inCatalog(name.name()));
            case PG_CATALOG, INFORMATION_SCHEMA, MINITABLE -> Optional.empty();
        };
    }

    private Optional<Schema> homeOf(Name name) {
        return path.homeOf(
                name,
                schema -> schema == Schema.PUBLIC
                        ? catalogFor(name.name()).hasRelation(name.name())
                        : systemTable(schema, name).isPresent());
    }

    private static Optional<SystemTable> systemTable(Schema schema, Name name) {
        return Optional.ofNullable(SystemTables.BY_NAME.get(new Name(schema.sqlName(), name.name())));
    }

    private Optional<Table> stored(String inCatalog) {
        String name = view.session().temporaries().nameOf(inCatalog).orElse(inCatalog);
        return catalogFor(inCatalog).table(inCatalog).map(table -> {
            view.services().awaitStart(table.startMicros(), view.cancellation());
            view.session().transaction().held().definitions().requireUnaltered(table.id(), name);
            return table.isHistory()
                    ? Table.Stored.history(name, table.id(), table.schema())
                    : new Table.Stored(name, table.id(), table.schema());
        });
    }

    private Catalog catalogFor(String relation) {
        view.services().controllers().requireOutcomeIn(catalog, view.session().commandInDoubt(), view.cancellation());
        view.services().controllers().requireOutcomesIn(catalog, relation, view.cancellation());
        return catalog;
    }

    @Override
    public List<Routine> routines(Name name) {
        if (!hasRoutines) {
            return List.of();
        }
        if (Schema.MINITABLE.sqlName().equals(name.schema())) {
            return ClusterTables.routines(name.name(), view);
        }
        return Stream.concat(
                        ofSystem(name).stream(),
                        catalog.views().functionsNamed(name.name()).stream()
                                .filter(_ -> path.schemasFor(name).contains(Schema.PUBLIC))
                                .map(Routine.Defined::new))
                .toList();
    }

    private List<Routine> ofSystem(Name name) {
        Schema home = name.name().startsWith("_pg_") ? Schema.INFORMATION_SCHEMA : Schema.PG_CATALOG;
        if (!path.schemasFor(name).contains(home)) {
            return List.of();
        }
        return Stream.of(
                        SessionFunctions.named(name.name(), view),
                        ObjectNames.named(name.name(), view),
                        CatalogFunctions.named(name.name()))
                .flatMap(List::stream)
                .toList();
    }

    @Override
    public ClusterVersion clusterVersion() {
        return catalog.clusterVersion();
    }

    @Override
    public ZoneId timeZone() {
        return view.session().settings().zone();
    }

    @Override
    public Instant now() {
        return view.session().transaction().start();
    }

    @Override
    public Instant statementStart() {
        return view.session().transaction().status() == Transaction.Status.NO_BLOCK ? now() : created;
    }
}
