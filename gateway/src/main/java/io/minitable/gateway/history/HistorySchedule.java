package io.minitable.gateway.history;

import io.micrometer.core.instrument.Counter;
import io.minitable.client.MinitableClient;
import io.minitable.control.ControlClient;
import io.minitable.core.Micros;
import io.minitable.core.SqlState;
import io.minitable.protocol.NodeListing;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TableHistory;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Snapshots;
import io.minitable.query.fetch.TailFetcher;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.KeptTimes;
import io.minitable.rpc.cluster.WatermarkReader;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Starts this gateway's turns at the histories that are due. Gateways take turns by the clock, so that they do not all pin a table at
 * midnight, and one that cannot copy it is soon relieved. A copy stays with its gateway while that is up.
 */
public final class HistorySchedule {
    private static final Logger LOG = LoggerFactory.getLogger(HistorySchedule.class);
    private static final Duration LOOK_EVERY = Duration.ofMillis(500);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofSeconds(5);
    private static final Duration WATERMARK_POLL = Duration.ofSeconds(10);
    private static final long TURN_MICROS = 20 * Micros.PER_SECOND;

    /** A copy's snapshot lasts as long as the copy does. */
    private static final Duration SNAPSHOT_LIFETIME = Duration.ofDays(365);

    private static final int MAX_TURNS = 4;

    private final Environment environment;
    private final Cluster cluster;
    private final HistoryTurn.Tools tools;
    private final Duration shortestPeriod;

    /** The ids of the histories at which it has a turn. On the loop. */
    private final Set<Long> turns = new HashSet<>();

    private CompletableFuture<?> look = Futures.done();

    public HistorySchedule(Environment environment, Cluster cluster, MinitableClient client) {
        this.environment = environment;
        this.cluster = cluster;
        this.shortestPeriod = environment.settings().duration("gateway.history_shortest_every", Duration.ofMinutes(1));
        this.tools = new HistoryTurn.Tools(
                environment,
                cluster,
                client,
                new ControlClient(environment, cluster),
                new Snapshots(environment, SNAPSHOT_LIFETIME),
                new WatermarkReader(environment, cluster),
                new TailFetcher(environment, cluster, client),
                new PacedWrites(environment),
                new HistoryDate(cluster.clock(), environment::wallClockMicros, environment.loop()::nanoTime),
                Counter.builder("minitable.gateway.history.rows")
                        .description("Rows that this gateway has copied into histories")
                        .register(environment.meters()));
        environment.loop().every(LOOK_EVERY, this::look);
    }

    public Duration shortestPeriod() {
        return shortestPeriod;
    }

    /** The date that histories go by. */
    public long dateMicros() {
        return tools.date().micros();
    }

    /** Blocks until queries through any gateway see a time of the history that is no earlier than this moment. */
    public void awaitTime(long historyId, long sinceMicros, Cancellation cancellation) {
        environment.loop().execute(this::look);
        while (true) {
            KeptTimes kept = cluster.catalog()
                    .table(historyId)
                    .map(KeptTimes::of)
                    .filter(times -> !times.isStopped())
                    .orElseThrow(() -> SqlState.NOT_IN_PREREQUISITE_STATE.error(
                            "the history was stopped or dropped before its time was kept"));
            if (kept.times().stream().anyMatch(time -> time.getAsOf() >= sinceMicros)
                    && tools.hasReached(historyId, kept.changedAt(), WATERMARK_POLL, cancellation)) {
                return;
            }
            cancellation.pause(Duration.ofMillis(20));
        }
    }

    private void look() {
        long now = cluster.clock().lowerBoundMicros();
        HistoryDate.Reading date = tools.date();
        List<Catalog.Table> due = cluster.catalog().tables().stream()
                .filter(table -> table.isHistory() && !turns.contains(table.id()))
                .filter(table -> !date.isDoubted() && KeptTimes.of(table).isDue(date.micros()))
                .toList();
        if (!due.isEmpty() && look.isDone() && !cluster.isDraining()) {
            look = tools.controllers()
                    .listNodes()
                    .thenAcceptAsync(
                            nodes -> due.stream()
                                    .filter(table -> isOwnTurn(table, gatewaysAmong(nodes), now))
                                    .limit(MAX_TURNS - turns.size())
                                    .forEach(this::start),
                            environment.loop());
        }
    }

    private static List<Long> gatewaysAmong(List<NodeListing> nodes) {
        return nodes.stream()
                .filter(node -> node.getNode().getRolesList().contains(NodeRole.GATEWAY)
                        && !node.getState().matches("down|gone|draining|drained"))
                .map(node -> node.getNode().getNode().getId())
                .sorted()
                .toList();
    }

    private boolean isOwnTurn(Catalog.Table table, List<Long> gateways, long now) {
        TableHistory.Copy copy = table.descriptor().getHistory().getCopy();
        boolean isTaken = gateways.contains(copy.getGatewayId());
        long self = environment.self().getId();
        return isTaken
                ? copy.getGatewayId() == self
                : !gateways.isEmpty()
                        && gateways.get(Math.floorMod(table.id() + now / TURN_MICROS, gateways.size())) == self;
    }

    private void start(Catalog.Table history) {
        turns.add(history.id());
        Thread.ofVirtual().name("history-turn").start(() -> {
            Duration pause = PAUSE_AFTER_FAILURE;
            try {
                new HistoryTurn(tools, history).run();
                pause = Duration.ZERO;
            } catch (RuntimeException failure) {
                LOG.warn(
                        "A turn at history {} failed, and another will follow: {}", history.name(), failure.toString());
            } finally {
                Duration wait = pause;
                environment.loop().execute(() -> environment.loop().schedule(wait, () -> turns.remove(history.id())));
            }
        });
    }
}
