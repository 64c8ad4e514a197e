package io.minitable.control.shard;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.control.keeper.WatermarkKeeper;
import io.minitable.control.plugin.CatalogEditor;
import io.minitable.control.plugin.ControlContext;
import io.minitable.control.plugin.ControlPlugin;
import io.minitable.control.plugin.PluginState;
import io.minitable.control.state.Goals;
import io.minitable.core.Key;
import io.minitable.core.LiveSettings;
import io.minitable.core.Micros;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.MergeKeys;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.OperationRequest;
import io.minitable.protocol.OperationResponse;
import io.minitable.protocol.ReplaceShards;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.SplitAtKey;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Retention;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** On the leader, looks at every table's shards a few times a second and commits the next step for one of them. */
public final class ShardManager implements ControlPlugin {
    private static final Logger LOG = LoggerFactory.getLogger(ShardManager.class);
    private static final Duration INTERVAL = Duration.ofMillis(200);

    /** A new leader waits until every sample server has had time to report. */
    private static final Duration SETTLING = Duration.ofSeconds(1);

    /** A round visits every shard, so a great many make rounds rarer. */
    private static final long PAUSE_NANOS_PER_SHARD = 50_000;

    private static final int MAX_LOGGED_SHARDS = 20;

    /** A replica that is further behind the watermark cannot stand in for its twin. */
    private static final long MAX_STANDBY_LAG_MICROS = 2 * Micros.PER_SECOND;

    private final ControlContext context;
    private final WatermarkKeeper keeper;
    private final Loop loop;
    private final long retentionMicros;
    private final Settings settings;
    private final SmallShards small;
    private boolean leading;
    private long ledSinceNanos;
    private long lastRoundNanos;
    private boolean proposing;

    public ShardManager(ControlContext context, WatermarkKeeper keeper) {
        this.context = context;
        this.keeper = keeper;
        this.loop = context.environment().loop();
        this.retentionMicros = Retention.micros(context.environment().settings());
        this.settings = context.environment().settings();
        this.small = new SmallShards(keeper.reports(), settings);
        loop.every(INTERVAL, this::round);
    }

    @Override
    public String name() {
        return "shards";
    }

    @Override
    public PluginState state() {
        return ShardManager::apply;
    }

    @Override
    public PluginState newDraft() {
        return state();
    }

    private static ByteString apply(ByteString command, CatalogEditor editor) throws InvalidProtocolBufferException {
        ReplaceShards replace = ReplaceShards.parseFrom(command);
        editor.catalog()
                .table(replace.getTableId())
                .map(Catalog.Table::descriptor)
                .filter(table -> wasPlannedOn(replace, table))
                .ifPresent(table -> {
                    TableDescriptor.Builder changed = table.toBuilder().clearShards();
                    for (ShardDescriptor shard : replace.getShardsList()) {
                        changed.addShards(
                                shard.toBuilder().setId(shard.getId() == 0 ? editor.nextId() : shard.getId()));
                    }
                    editor.put(changed.build());
                });
        return ByteString.EMPTY;
    }

    @Override
    public Optional<CompletableFuture<OperationResponse>> operate(OperationRequest request) {
        return switch (request.getOperationCase()) {
            case SPLIT_SHARD -> Optional.of(split(request.getSplitShard()));
            case MERGE_SHARDS -> Optional.of(merge(request.getMergeShards()));
            default -> Optional.empty();
        };
    }

    /** A band may have become ready meanwhile, on the very replica that the command gives up. */
    static boolean wasPlannedOn(ReplaceShards replace, TableDescriptor table) {
        return table.getShardsList().equals(replace.getExpectedList())
                && (!replace.hasExpectedReadyBands()
                        || replace.getExpectedReadyBands() == readyBands(table).size());
    }

    private static List<BandDescriptor> readyBands(TableDescriptor table) {
        return table.getBandsList().stream().filter(BandDescriptor::getReady).toList();
    }

    @Override
    public void listShards(BiConsumer<List<NodeRef>, Predicate<NodeRef>> visitor) {
        for (TableDescriptor table : context.catalog().state().getTablesList()) {
            List<BandDescriptor> bands = readyBands(table);
            long oldest = keeper.watermark(table.getId()) - MAX_STANDBY_LAG_MICROS;
            for (ShardDescriptor shard : table.getShardsList()) {
                if (!bands.isEmpty() && !shard.getBuilding()) {
                    visitor.accept(
                            shard.getReplicasList(),
                            node -> keeper.reports()
                                    .span(shard, node, bands)
                                    .filter(span -> span.frontier() >= oldest)
                                    .isPresent());
                }
            }
        }
    }

    @Override
    public void lead() {
        leading = true;
        ledSinceNanos = loop.nanoTime();
        lastRoundNanos = ledSinceNanos;
    }

    @Override
    public void follow() {
        leading = false;
    }

    private void round() {
        if (!leading || proposing || loop.nanoTime() - ledSinceNanos < SETTLING.toNanos()) {
            return;
        }
        List<TableDescriptor> tables = context.catalog().state().getTablesList();
        long pauseNanos = PAUSE_NANOS_PER_SHARD
                * tables.stream().mapToLong(TableDescriptor::getShardsCount).sum();
        if (pauseNanos > INTERVAL.toNanos() && loop.nanoTime() - lastRoundNanos < pauseNanos) {
            return;
        }
        lastRoundNanos = loop.nanoTime();
        SampleServers servers = servers();
        small.observe(tables, loop.nanoTime());
        boolean mayBalance = settings.get(LiveSettings.BALANCE)
                && tables.stream()
                        .flatMap(table -> table.getShardsList().stream())
                        .allMatch(shard -> !shard.getBuilding() && shard.getReplicasCount() <= ShardPlanner.REPLICAS);
        for (TableDescriptor table : tables) {
            ShardPlanner planner = planner(table, servers);
            List<ShardDescriptor> shards = table.getShardsList();
            Optional<List<ShardDescriptor>> next = Optional.of(planner.followUnsampledColumns(shards))
                    .filter(followed -> !followed.equals(shards))
                    .or(() -> Optional.of(planner.maintain(shards)).filter(maintained -> !maintained.equals(shards)))
                    .or(() -> splitLargest(table, planner))
                    .or(() -> small.run(shards, loop.nanoTime()).map(run -> planner.merge(shards, run)))
                    .or(() -> mayBalance && table.getBandsCount() > 0 ? balance(shards, planner) : Optional.empty());
            if (next.isPresent()) {
                proposing = true;
                replace(table, next.get())
                        .whenComplete((_, failure) -> loop.execute(() -> {
                            proposing = false;
                            if (failure == null) {
                                round();
                            }
                        }));
                return;
            }
        }
    }

    /** Splits where two tablets meet, so that each still feeds one shard. They are about equal in size. */
    private Optional<List<ShardDescriptor>> splitLargest(TableDescriptor table, ShardPlanner planner) {
        Counterparts counterparts = new Counterparts(table.getShardsList());
        for (ShardDescriptor shard : table.getShardsList()) {
            if (counterparts.isAtRest(shard) && keeper.reports().rows(shard) > settings.get(LiveSettings.SHARD_ROWS)) {
                Optional<Key> middle = context.middleBoundary(table.getId(), Messages.range(shard.getKeys()));
                if (middle.isPresent()) {
                    return Optional.of(planner.split(table.getShardsList(), shard, middle.get(), false));
                }
            }
        }
        return Optional.empty();
    }

    private static Optional<List<ShardDescriptor>> balance(List<ShardDescriptor> shards, ShardPlanner planner) {
        for (int i = 0; i < shards.size(); i++) {
            Optional<ShardDescriptor> moving = planner.balance(shards.get(i));
            if (moving.isPresent()) {
                List<ShardDescriptor> next = new ArrayList<>(shards);
                next.set(i, moving.get());
                return Optional.of(next);
            }
        }
        return Optional.empty();
    }

    private CompletableFuture<OperationResponse> split(SplitAtKey request) {
        TableDescriptor table =
                context.catalog().requireTable(request.getTable()).descriptor();
        Key key = Key.from(request.getKey());
        List<ShardDescriptor> shards = table.getShardsList();
        ShardDescriptor shard = ShardPlanner.servingAt(shards, key);
        boolean startsThere = shard.getKeys().getStart().equals(request.getKey());
        if (Goals.isSplit(table, request)) {
            return done();
        }
        if (!new Counterparts(shards).isAtRest(shard)) {
            return waiting(Futures.done());
        }
        List<ShardDescriptor> next = startsThere
                ? shards.stream()
                        .map(each -> each.equals(shard)
                                ? each.toBuilder().setPinned(true).build()
                                : each)
                        .toList()
                : planner(table, servers()).split(shards, shard, key, true);
        return waiting(replace(table, next).thenRun(this::round));
    }

    private CompletableFuture<OperationResponse> merge(MergeKeys request) {
        if (request.getKeys().getStart().isEmpty()) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "the key is in the table's first shard, so there is none before it to merge into",
                    "Pass a key of the next shard. minitable.shards shows where each starts.");
        }
        TableDescriptor table = context.catalog()
                .table(request.getTableId())
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.error("the table has been dropped or truncated"))
                .descriptor();
        List<ShardDescriptor> shards = table.getShardsList();
        List<ShardDescriptor> run = Goals.shardsToMerge(table, request);
        if (run.size() == 1) {
            return done();
        }
        if (!run.stream().allMatch(new Counterparts(shards)::isAtRest)) {
            return waiting(Futures.done());
        }
        long rows = run.stream().mapToLong(keeper.reports()::rows).sum();
        if (rows > settings.get(LiveSettings.SHARD_ROWS)) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "the merged shard would have " + rows + " rows, and split again",
                    "Raise controller.shard_rows first.");
        }
        return waiting(
                replace(table, planner(table, servers()).merge(shards, run)).thenRun(this::round));
    }

    private static CompletableFuture<OperationResponse> done() {
        return CompletableFuture.completedFuture(
                OperationResponse.newBuilder().setDone(true).build());
    }

    private CompletableFuture<OperationResponse> waiting(CompletableFuture<Void> begun) {
        return begun.thenCompose(_ -> loop.after(INTERVAL.dividedBy(4)))
                .thenApply(_ -> OperationResponse.newBuilder()
                        .setDetail("the new shards are being filled, and must cover the retention")
                        .build());
    }

    private CompletableFuture<ByteString> replace(TableDescriptor table, List<ShardDescriptor> shards) {
        Set<ShardDescriptor> before = new HashSet<>(table.getShardsList());
        LOG.info(
                "The sample shards of {} change, and now include {}",
                table.getName(),
                shards.stream()
                        .filter(shard -> !before.contains(shard))
                        .limit(MAX_LOGGED_SHARDS)
                        .map(ShardManager::describe)
                        .toList());
        ReplaceShards command = ReplaceShards.newBuilder()
                .setTableId(table.getId())
                .addAllExpected(table.getShardsList())
                .setExpectedReadyBands(readyBands(table).size())
                .addAllShards(shards)
                .build();
        return context.propose(this, command.toByteString());
    }

    private static String describe(ShardDescriptor shard) {
        return Messages.range(shard.getKeys())
                + (shard.getBuilding() ? " being built on " : " on ")
                + shard.getReplicasList().stream().map(node -> node.getName()).toList();
    }

    private SampleServers servers() {
        return new SampleServers(context.nodes(NodeRole.SAMPLE), context.catalog());
    }

    private ShardPlanner planner(TableDescriptor table, SampleServers servers) {

        return new ShardPlanner(
                servers,
                new Handover(
                        keeper.reports(),
                        readyBands(table),
                        keeper.watermark(table.getId()),
                        retentionMicros,
                        table.getUnsampledChangedMicros()),
                context.catalog().table(table.getId()).orElseThrow().schema().unsampledCells());
    }
}
