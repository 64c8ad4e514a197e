package io.minitable.gateway.session;

import io.minitable.core.ClusterVersion;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.gateway.catalog.SessionNamespace;
import io.minitable.gateway.login.Users;
import io.minitable.gateway.settings.SessionSettings;
import io.minitable.gateway.statement.KeyRead;
import io.minitable.gateway.statement.ResultColumns;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.SessionState;
import io.minitable.gateway.write.LoneStatement;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.query.execute.ReadSettings;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.bind.Binder;
import io.minitable.sql.bind.BoundQuery;
import io.minitable.sql.bind.Namespace;
import io.minitable.sql.bind.Parameters;
import io.minitable.sql.bind.Routine;
import io.minitable.sql.syntax.Name;
import io.minitable.sql.syntax.Query;
import io.minitable.sql.syntax.Statement;
import io.minitable.sql.tree.Table;
import java.lang.ref.WeakReference;
import java.time.Instant;
import java.time.ZoneId;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A session's prepared statements for one row by its key, bound once for all their executions. They are kept until the catalog
 * or a setting changes. A statement whose binding looks at the time, calls a routine or {@linkplain PlainSyntax may depend
 * on the values of its parameters} is not kept.
 */
final class KeptPlans {
    private static final int MAX_PLANS = 64;
    static final int MAX_TEXT_LENGTH = 16 << 10;

    /** Has neither if the statement is of another kind. */
    record Kept(Optional<LoneStatement> write, Optional<KeyRead> read) {
        static final Kept NOTHING = new Kept(Optional.empty(), Optional.empty());
    }

    private final Services services;
    private final SessionState session;
    private final IdentityHashMap<Prepared, Kept> plans = new IdentityHashMap<>();
    private final Claim claim;
    private long claimedBytes;

    /** As the session's block saw it. An idle session must not keep an old catalog alive. */
    private WeakReference<Catalog> boundIn = new WeakReference<>(Catalog.EMPTY);

    private SessionSettings.@Nullable Snapshot settings;
    private long temporariesVersion;

    KeptPlans(Services services, SessionState session) {
        this.services = services;
        this.session = session;
        this.claim = services.memory().claim(Use.SPARE);
    }

    /** What is kept already. It binds nothing. */
    Kept find(Prepared statement) {
        if (!isCatalogCertain()) {
            return Kept.NOTHING;
        }
        dropIfStale(services.cluster().catalog());
        return plans.getOrDefault(statement, Kept.NOTHING);
    }

    Kept keep(Prepared statement) {
        if (!isCatalogCertain()) {
            return Kept.NOTHING;
        }
        Catalog catalog = services.cluster().catalog();
        dropIfStale(catalog);
        if (statement.textLength() > MAX_TEXT_LENGTH) {
            return Kept.NOTHING;
        }
        if (!plans.containsKey(statement)) {
            long bytes = 2 * statement.sizeBytes();
            if (plans.size() == MAX_PLANS || !claim.tryResize(claimedBytes + bytes)) {
                clear();
            }
            if (!claim.tryResize(claimedBytes + bytes)) {
                return Kept.NOTHING;
            }
            claimedBytes += bytes;
        }
        return plans.computeIfAbsent(statement, _ -> bind(statement, catalog));
    }

    private boolean isCatalogCertain() {
        return services.controllers().isCatalogCertain()
                && !session.commandInDoubt().isHandedOver();
    }

    void clear() {
        plans.clear();
        claimedBytes = 0;
        claim.close();
    }

    /** Also gives the session its role's present ceilings, since what is kept runs without the {@link Dispatcher}. */
    void dropIfStale(Catalog catalog) {
        Catalog seen = session.transaction().held().definitions().applyTo(catalog);
        if (!boundIn.refersTo(seen)) {
            Users.find(catalog, session.user()).ifPresent(session.settings()::follow);
        }
        if (!boundIn.refersTo(seen)
                || !session.settings().snapshot().equals(settings)
                || session.temporaries().version() != temporariesVersion) {
            clear();
            boundIn = new WeakReference<>(seen);
            temporariesVersion = session.temporaries().version();
            settings = session.settings().snapshot();
        }
    }

    private Kept bind(Prepared prepared, Catalog catalog) {
        if (!PlainSyntax.isPlain(prepared.statement())) {
            return Kept.NOTHING;
        }
        Namespace namespace = new Timeless(new SessionNamespace(services, session, catalog, new Cancellation()));
        Parameters parameters = prepared.with(null);
        ReadSettings reads = session.settings().reads();
        try {
            if (prepared.statement() instanceof Statement.Write write && prepared.columns() == null) {
                return new Kept(LoneStatement.of(Binder.bindWrite(write, namespace, parameters)), Optional.empty());
            }
            if (prepared.statement() instanceof Query query
                    && reads.sample() == null
                    && reads.readAt().isEmpty()) {
                BoundQuery bound = Binder.bindQuery(query, namespace, parameters);
                prepared.requireSameColumns(ResultColumns.of(bound.relation(), catalog));
                return new Kept(Optional.empty(), KeyRead.of(bound));
            }
            return Kept.NOTHING;
        } catch (MinitableException _) {
            // The ordinary way meets the error again, if it is one.
            return Kept.NOTHING;
        }
    }

    /** Users' tables, and nothing that can differ from one execution to the next. */
    private record Timeless(Namespace names) implements Namespace {
        @Override
        public Optional<Table> table(Name name) {
            return names.table(name).filter(Table.Stored.class::isInstance);
        }

        @Override
        public Optional<ViewDescriptor> view(Name name) {
            return Optional.empty();
        }

        @Override
        public List<Routine> routines(Name name) {
            return List.of();
        }

        @Override
        public ClusterVersion clusterVersion() {
            return names.clusterVersion();
        }

        @Override
        public ZoneId timeZone() {
            return names.timeZone();
        }

        @Override
        public Instant now() {
            throw SqlState.FEATURE_NOT_SUPPORTED.error("a plan that is kept cannot depend on the time");
        }
    }
}
