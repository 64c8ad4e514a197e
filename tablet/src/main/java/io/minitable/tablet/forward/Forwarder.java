package io.minitable.tablet.forward;

import io.minitable.core.KeyRange;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Throttle;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.LagMeter;
import io.minitable.rpc.methods.ShardMethods;
import io.minitable.tablet.api.LocalTablet;
import io.minitable.tablet.api.LocalTablets;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Works out from the catalog which feeds this node has, and sets them moving at each tick. */
public final class Forwarder {
    private static final long MAX_MESSAGE_BYTES = 4 << 20;

    private final Cluster cluster;
    private final ForwardContext context;
    private final Throttle catchUpThrottle;
    private final Backfill backfill;
    private final LagMeter lag;

    private final NavigableMap<Long, Link> links = new TreeMap<>();

    private List<LocalTablet> plannedTablets = List.of();
    private long plannedVersion;

    private record Link(Peer peer, LiveStream live) {}

    private Forwarder(Environment environment, Cluster cluster, LocalTablets tablets) {
        Settings settings = environment.settings();
        this.cluster = cluster;
        this.lag = new LagMeter(environment.meters(), "committed");
        this.context = new ForwardContext(
                environment,
                cluster.clock(),
                tablets,
                environment.newWorker("forward-read", CatchUp.MAX_STEPS),
                Math.clamp(settings.bytes("tablet.forward_message_bytes", 2 << 20), 1, (int) MAX_MESSAGE_BYTES));
        this.catchUpThrottle = new Throttle(environment, LiveSettings.CATCH_UP_PACE);
        this.backfill = new Backfill(context, this::peers, new Throttle(environment, LiveSettings.BACKFILL_PACE));
    }

    /** Reads its settings now, and starts on the environment's loop, which must be the tablets' own. */
    public static Forwarder start(Environment environment, Cluster cluster, LocalTablets tablets) {
        Forwarder forwarder = new Forwarder(environment, cluster, tablets);
        environment.loop().execute(() -> {
            tablets.afterQuickTick(forwarder::tick);
            // Starting on a tick, not on an answer, lets all the replicas that lack the same rows say so first.
            tablets.afterTick(forwarder.backfill::advance);
            new LineageReporter(environment, cluster, tablets).start();
        });
        environment.rpc().serve(ShardMethods.SOURCE_ROWS, new SourceRows(forwarder.context)::read);
        return forwarder;
    }

    /** The replicas of each shard that this node should feed and of which none answers. They hold the watermark. */
    public List<Long> unreachableServerIds() {
        Map<Long, List<Long>> serverIdsByShard = new TreeMap<>();
        links.forEach((serverId, link) -> link.peer
                .shardIds()
                .forEach(shardId -> serverIdsByShard
                        .computeIfAbsent(shardId, _ -> new ArrayList<>())
                        .add(serverId)));
        return serverIdsByShard.values().stream()
                .filter(serverIds -> serverIds.stream().map(links::get).allMatch(link -> link.live.isUnanswered()))
                .flatMap(List::stream)
                .distinct()
                .toList();
    }

    /** Whether a sample replica that answers has yet to get changes of this tablet from before a time. */
    public boolean owesChangesBefore(long tabletId, long time) {
        // A feed that rests does not know its frontier.
        links.values().forEach(link -> link.live.wakeAll());
        return links.values().stream()
                .filter(link -> !link.live.isUnanswered())
                .flatMap(link -> link.peer.feeds().stream())
                .filter(feed -> feed.id().tabletId() == tabletId)
                .anyMatch(feed -> feed.source(context.tablets())
                        .filter(source -> feed.needsChangesBefore(source, time))
                        .isPresent());
    }

    @SuppressWarnings("ReferenceEquality") // The list is the same until something changes.
    private void tick() {
        List<LocalTablet> leading = context.tablets().leading();
        if (leading != plannedTablets || cluster.catalog().version() != plannedVersion) {
            plannedTablets = leading;
            plannedVersion = cluster.catalog().version();
            plan();
        }
        long usualMicros = context.tablets().tickRates().usualMicros();
        long quickestMicros = usualMicros;
        for (Link link : links.values()) {
            quickestMicros = Math.min(quickestMicros, link.live.intervalMicros());
        }
        context.tablets().tickEvery(quickestMicros);
        for (Link link : links.values()) {
            link.live.tick(quickestMicros);
        }
        if (!links.isEmpty()) {
            long oldest = Long.MAX_VALUE;
            for (LocalTablet tablet : leading) {
                oldest = Math.min(oldest, tablet.settled());
            }
            cluster.clock().maxAgeMicros(oldest).ifPresent(lag::record);
        }
    }

    private void plan() {
        for (LocalTablet tablet : plannedTablets) {
            cluster.catalog()
                    .table(tablet.tableId())
                    .filter(table ->
                            !table.descriptor().getAbandonedTabletIdsList().contains(tablet.id()))
                    .ifPresent(table -> plan(tablet, table.descriptor()));
        }
        links.values().forEach(link -> link.live.adoptPlan());
        links.values().removeIf(link -> link.peer.hasNoFeeds());
    }

    private void plan(LocalTablet tablet, TableDescriptor table) {
        for (ShardDescriptor shard : table.getShardsList()) {
            tablet.range()
                    .intersection(Messages.range(shard.getKeys()))
                    .ifPresent(keys -> plan(tablet, table, shard, keys));
        }
    }

    private void plan(LocalTablet tablet, TableDescriptor table, ShardDescriptor shard, KeyRange keys) {
        for (NodeRef replica : shard.getReplicasList()) {
            for (BandDescriptor band : table.getBandsList()) {
                Feed.Id id = new Feed.Id(table.getId(), tablet.id(), shard.getId(), band.getId());
                links.computeIfAbsent(replica.getId(), _ -> connect(replica))
                        .peer
                        .plan(replica, id, Messages.band(band.getHashes()), Messages.unsampledCells(shard), keys);
            }
        }
    }

    private Link connect(NodeRef node) {
        Peer peer = new Peer(node);
        var catchUp = new CatchUp(context, peer, catchUpThrottle);
        var ahead = new AheadSender(context, peer);
        return new Link(peer, new LiveStream(context, peer, () -> {
            catchUp.advance();
            ahead.advance();
        }));
    }

    private Collection<Peer> peers() {
        return links.values().stream().map(Link::peer).toList();
    }
}
