package io.minitable.gateway.catalog;

import io.minitable.core.ClusterVersion;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.SessionState;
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

/** Resolves the names in one statement. */
public final class SessionNamespace implements Namespace {
    private final Catalog catalog;
    private final SessionView view;
    private final Instant created = Instant.now();
    private boolean hasRoutines = true;
    private IntConsumer treeSizes = _ -> {};

    public SessionNamespace(Services services, SessionState session, Catalog catalog, Cancellation cancellation) {
        this.view = new SessionView(services, session, cancellation);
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
        Optional<String> temporary = view.session().temporaryNamed(name);
        if (temporary.isPresent() || TemporaryName.is(name.name())) {
            return temporary.flatMap(inCatalog -> stored(inCatalog, name));
        }
        for (Schema schema : view.schemasFor(name)) {
            Optional<Table> found = schema == Schema.PUBLIC
                    ? stored(name.name(), name)
                    : Optional.ofNullable(SystemTables.BY_NAME.get(new Name(schema.sqlName(), name.name())))
                            .map(table -> table.open(view));
            if (found.isPresent()) {
                return found;
            }
        }
        return Optional.empty();
    }

    @Override
    public Optional<ViewDescriptor> view(Name name) {
        return catalogFor(name.name())
                .views()
                .named(name.name())
                .filter(found -> !found.hasFunction()
                        && view.session().temporaryNamed(name).isEmpty())
                .filter(_ -> view.schemasFor(name).stream()
                        .takeWhile(schema -> !SystemTables.BY_NAME.containsKey(new Name(schema.sqlName(), name.name())))
                        .anyMatch(Schema.PUBLIC::equals));
    }

    private Optional<Table> stored(String inCatalog, Name written) {
        return catalogFor(inCatalog)
                .table(inCatalog)
                .map(table -> new Table.Stored(written.name(), table.id(), table.schema()));
    }

    private Catalog catalogFor(String relation) {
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
                                .filter(_ -> view.schemasFor(name).contains(Schema.PUBLIC))
                                .map(Routine.Defined::new))
                .toList();
    }

    private List<Routine> ofSystem(Name name) {
        Schema home = name.name().startsWith("_pg_") ? Schema.INFORMATION_SCHEMA : Schema.PG_CATALOG;
        if (!view.schemasFor(name).contains(home)) {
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
