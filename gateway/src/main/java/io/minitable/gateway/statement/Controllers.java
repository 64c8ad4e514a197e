package io.minitable.gateway.statement;

import io.minitable.control.ControlClient;
import io.minitable.control.SampleClient;
import io.minitable.core.Sample;
import io.minitable.core.SqlState;
import io.minitable.protocol.Empty;
import io.minitable.protocol.LostWritesList;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.SampleStatusReply;
import io.minitable.protocol.SettingsInUse;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.cluster.WatermarkReader;
import io.minitable.rpc.cluster.WatermarkReading;
import io.minitable.rpc.methods.ControlMethods;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** What statements ask of the controllers. */
public final class Controllers {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long CATALOG_PATIENCE_MILLIS = 2000;

    /** While heartbeats fail: long enough only for controllers that have just come back. */
    private static final long BRIEF_PATIENCE_MILLIS = 200;

    private static final Duration NODE_TIMEOUT = Duration.ofSeconds(3);
    private static final Duration BACKFILL_POLL = Duration.ofMillis(100);

    private final Cluster cluster;
    private final ControlClient commands;
    private final SampleClient samples;
    private final ControllerChannel channel;
    private final WatermarkReader watermarks;
    private final Loop loop;
    private final Rpc rpc;

    public Controllers(Environment environment, Cluster cluster) {
        this.cluster = cluster;
        this.commands = new ControlClient(environment, cluster);
        this.samples = new SampleClient(environment, cluster, commands);
        this.channel = new ControllerChannel(environment, cluster);
        this.watermarks = new WatermarkReader(environment, cluster);
        this.loop = environment.loop();
        this.rpc = environment.rpc();
    }

    public ControlClient commands() {
        return commands;
    }

    public SampleClient samples() {
        return samples;
    }

    /** A catalog with every change so far or, while the controllers cannot be reached, the newest that is here. */
    public Catalog newestCatalog(Cancellation cancellation) {
        long patienceMillis = cluster.hearsControllers() ? CATALOG_PATIENCE_MILLIS : BRIEF_PATIENCE_MILLIS;
        return cancellation.await(refreshed(patienceMillis).exceptionally(unreachable -> cluster.catalog()));
    }

    /** A catalog with every change so far. Fails with 57P03 while the controllers cannot be reached. */
    public Catalog confirmedCatalog(Cancellation cancellation) {
        return cancellation.await(refreshed(CATALOG_PATIENCE_MILLIS).exceptionally(unreachable -> {
            throw SqlState.UNAVAILABLE.error(
                    "this gateway has not heard of a table or column that the statement names, and cannot reach the controllers to ask",
                    "Check the name, and that most of the controllers are up.");
        }));
    }

    private CompletableFuture<Catalog> refreshed(long patienceMillis) {
        return commands.outcomes()
                .thenCompose(_ -> cluster.refreshCatalog())
                .orTimeout(patienceMillis, TimeUnit.MILLISECONDS);
    }

    /** The catalog under which a statement may begin. It needs no controllers, and as a rule no wait. */
    public Catalog currentCatalog(Cancellation cancellation) {
        CompletableFuture<Void> vouched = cluster.catalogVouchedFor();
        if (!vouched.isDone() && !cancellation.awaitAny(List.of(vouched.copy()), TIMEOUT)) {
            throw SqlState.UNAVAILABLE.error(
                    "this gateway reaches neither the controllers nor enough tablet servers to know that its tables and users are current",
                    "Nothing was done. Try again, or through another gateway.");
        }
        return cluster.catalog();
    }

    /** Whether a statement may begin under the node's catalog, as read after this call, whatever tables it names. */
    public boolean isCatalogCertain() {
        return cluster.catalogVouchedFor().isDone() && commands.outcomes().isDone();
    }

    /** Keeps a statement from running ahead of a change to its table or view that was given up, and may yet be made. */
    public void requireOutcomesIn(Catalog catalog, String relation, Cancellation cancellation) {
        CompletableFuture<Long> version = commands.outcomesFor(relation);
        if (!version.isDone() && !cancellation.awaitAny(List.of(version), TIMEOUT)) {
            throw SqlState.UNAVAILABLE.error(
                    "a change to \"" + relation
                            + "\" was given up, and only the controllers can say whether it was made",
                    "Nothing was done. Try again when most of the controllers are up.");
        }
        if (catalog.version() < version.join()) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "\"" + relation + "\" was changed meanwhile", "Run the statement again.");
        }
    }

    /** The same for a change that a pooled client has given up through another session, whatever it was about. */
    public void requireOutcomeIn(Catalog catalog, CommandInDoubt command, Cancellation cancellation) {
        if (!command.isHandedOver()) {
            return;
        }
        Catalog confirmed = cancellation.await(refreshed(TIMEOUT.toMillis()).exceptionally(unreachable -> {
            throw SqlState.UNAVAILABLE.error(
                    "a change by this connection was given up, and only the controllers can say whether it was made",
                    "Nothing was done. Try again when most of the controllers are up.");
        }));
        command.settle();
        if (catalog.version() < confirmed.version()) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "the catalog was changed meanwhile", "Run the statement again.");
        }
    }

    /** Blocks until queries can read the sample. */
    public void awaitSample(Catalog.Table table, Sample sample, Cancellation cancellation) {
        while (true) {
            WatermarkReading reading = cancellation.await(watermarks.read(List.of(table.id()), TIMEOUT));
            boolean declared = reading.catalog().table(table.id()).stream()
                    .anyMatch(known -> known.samples().contains(sample));
            if (!declared) {
                throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                        "the sample was dropped, or its table truncated, before it was ready");
            }
            if (reading.isReady(table.id(), sample)) {
                return;
            }
            cancellation.await(loop.after(BACKFILL_POLL).thenApply(_ -> true));
        }
    }

    /** Asks the node itself, since the controllers know neither its command line nor its defaults. */
    public CompletableFuture<SettingsInUse> settingsOf(NodeRef node) {
        return rpc.call(node.getAddress(), ControlMethods.LIST_SETTINGS, Empty.getDefaultInstance(), NODE_TIMEOUT);
    }

    public CompletableFuture<LostWritesList> lostWrites() {
        return channel.call(KeeperMethods.LIST_LOST_WRITES, Empty.getDefaultInstance(), TIMEOUT);
    }

    public CompletableFuture<SampleStatusReply> sampleStatus() {
        return channel.call(KeeperMethods.SAMPLE_STATUS, Empty.getDefaultInstance(), TIMEOUT);
    }
}
