package io.minitable.gateway;

import com.google.common.primitives.Ints;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.gateway.backup.Backups;
import io.minitable.gateway.history.HistorySchedule;
import io.minitable.gateway.login.Login;
import io.minitable.gateway.login.Security;
import io.minitable.gateway.peers.Gateways;
import io.minitable.gateway.peers.RecentHistograms;
import io.minitable.gateway.session.SessionRegistry;
import io.minitable.gateway.statement.Controllers;
import io.minitable.gateway.statement.Deadlocks;
import io.minitable.gateway.statement.GatewayMeters;
import io.minitable.gateway.statement.KeyChecks;
import io.minitable.gateway.statement.KeyLocks;
import io.minitable.gateway.statement.OpenSessions;
import io.minitable.gateway.statement.PanelStatistics;
import io.minitable.gateway.statement.SendWindows;
import io.minitable.gateway.statement.Services;
import io.minitable.gateway.statement.SlowStatements;
import io.minitable.gateway.statement.SpoolSpace;
import io.minitable.gateway.statement.TemporaryQuotas;
import io.minitable.gateway.statement.TemporaryTables;
import io.minitable.gateway.wire.SqlServer;
import io.minitable.query.execute.ClusterQueryRunner;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Role;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.memory.Use;
import io.minitable.rpc.net.Certificates;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Puts a gateway together. */
public final class GatewayRole implements Role {
    private static final Duration TICK = Duration.ofMillis(20);

    private final Cluster cluster;
    private final SessionRegistry sessions;
    private final SqlServer server;

    private GatewayRole(Environment environment, Cluster cluster, Path dataDir, Optional<Certificates> certificates) {
        this.cluster = cluster;
        Settings settings = environment.settings();
        InetSocketAddress address = new InetSocketAddress(
                settings.text("node.listen", "127.0.0.1"), settings.orZero().count("gateway.sql_port", 5432));
        Security security =
                Security.read(settings, certificates, address.getAddress().isLoopbackAddress());
        GatewayMeters meters = new GatewayMeters(environment.meters());
        long changesBytes = environment.memory().limitBytes(Use.CHANGES);
        // Large statements are held to that, so whatever they wait for, the client has room for small ones.
        ClientOptions options = ClientOptions.DEFAULTS.withMaxPendingBytes(
                Ints.saturatedCast(changesBytes + ClientOptions.DEFAULTS.maxPendingBytes()));
        MinitableClient client =
                MinitableClient.on(environment.withNewLoop("gateway-client"), cluster.controllerAddresses(), options);
        cluster.onCatalog(environment.loop(), client::follow);
        client.followRoutes();
        client.keepOff(cluster::shunnedTabletIds);
        client.useTabletsOnlyWhile(
                () -> !cluster.isDraining() || cluster.catalogVouchedFor().isDone());
        Gateways gateways = new Gateways(environment, cluster);
        OpenSessions open = new OpenSessions(environment, cluster, gateways);
        RecentHistograms.serve(environment);
        Controllers controllers = new Controllers(environment, cluster);
        ClusterQueryRunner queries = new ClusterQueryRunner(environment, cluster, client, dataDir.resolve("spill"));
        var spools = new SpoolSpace(
                dataDir.resolve("spool"), () -> settings.get(LiveSettings.WRITE_SPOOL_DISK), environment.meters());
        Services services = new Services(
                cluster,
                controllers,
                client,
                queries,
                queries.maxRowBytes(),
                new Backups(environment, cluster, controllers.commands(), client, queries),
                new HistorySchedule(environment, cluster, client),
                environment.memory(),
                new SendWindows(System::nanoTime, changesBytes),
                new KeyLocks(),
                new Deadlocks(environment, cluster, client, gateways),
                open,
                new TemporaryTables(environment, cluster),
                new TemporaryQuotas(environment, cluster, controllers, gateways, spools),
                new KeyChecks(environment, cluster),
                new SlowStatements(environment, open, gateways),
                new PanelStatistics(environment, open, gateways),
                meters,
                security.adminPassword() != null);
        sessions = new SessionRegistry(services, new Login(services, security), settings);
        server = new SqlServer(address, security.tls(), sessions, environment.memory());
        environment.loop().every(TICK, sessions::enforceTimeLimits);
    }

    public static GatewayRole start(
            Environment environment, Cluster cluster, Path dataDir, Optional<Certificates> certificates) {
        return new GatewayRole(environment, cluster, dataDir, certificates);
    }

    /** No login or statement begins without the lease on the catalog. */
    @Override
    public boolean isHealthy() {
        return cluster.catalogVouchedFor().isDone() && !cluster.isDraining();
    }

    @Override
    public String trouble() {
        return cluster.isDraining() ? "is drained" : "reaches neither the controllers nor enough tablet servers";
    }

    /** Lets the running statements end, so that their clients learn the outcome. */
    @Override
    public CompletableFuture<Void> shutDown() {
        return sessions.drain().thenRunAsync(server::close);
    }
}
