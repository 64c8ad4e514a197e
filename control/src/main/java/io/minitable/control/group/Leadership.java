package io.minitable.control.group;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import com.google.protobuf.MessageLite;
import io.minitable.control.clock.Timeline;
import io.minitable.control.leader.ControlSettings;
import io.minitable.control.leader.Leader;
import io.minitable.control.leader.Term;
import io.minitable.control.leader.Witnesses;
import io.minitable.control.placement.Server;
import io.minitable.control.plugin.Confirmation;
import io.minitable.control.plugin.ControlContext;
import io.minitable.control.plugin.ControlContext.Member;
import io.minitable.control.plugin.ControlPlugin;
import io.minitable.control.state.ControlState;
import io.minitable.control.state.TableTablets;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.protocol.ClockReading;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.PluginBytes;
import io.minitable.protocol.TabletRoute;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Method;
import io.minitable.rpc.NotLeaderException;
import io.minitable.rpc.Worker;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ClusterClock;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Begins and ends this controller's leaderships as the group's leader changes, and sends callers to the leader. */
public final class Leadership implements ControlContext {
    private static final Logger LOG = LoggerFactory.getLogger(Leadership.class);
    private static final Duration TAKEOVER_RETRY = Duration.ofMillis(100);

    private final Environment environment;
    private final ControlSettings settings;
    private final ControlState state;
    private final ClusterClock ownClock;
    private final ClockTakeover takeover;
    private final Worker planner;

    /** Made on first use, since the plug-ins are added to the state after this object is made. */
    private final Supplier<Draft> draft;

    private @Nullable ReplicatedGroup<ControlResult> group;
    private @Nullable TermLog log;
    private volatile @Nullable Leader leader;
    private boolean historyLost;
    private long lastForce;

    private Witnesses witnesses;

    public Leadership(Environment environment, ControlState state, ControllerProbes probes, ClusterClock ownClock) {
        this.environment = environment;
        this.settings = ControlSettings.from(environment.settings());
        this.state = state;
        this.witnesses = new Witnesses(state);
        this.ownClock = ownClock;
        this.takeover = new ClockTakeover(environment, probes, state);
        this.planner = environment.newWorker("placement", 1);
        this.draft = Suppliers.memoize(() -> new Draft(environment, state));
    }

    /** Present while this controller leads. Any thread may ask. */
    public Optional<Leader> leader() {
        return Optional.ofNullable(leader);
    }

    public Leader requireLeader() {
        return leader().orElseThrow(() -> new NotLeaderException(Optional.ofNullable(group)
                .flatMap(ReplicatedGroup::leader)
                .map(NodeRef::getAddress)
                .orElse(null)));
    }

    /** Takes the local replica whenever its leader, term or members change, or null once it has been removed. */
    void onChange(@Nullable ReplicatedGroup<ControlResult> changed) {
        group = changed;
        if (log != null && (changed == null || !log.isCurrent())) {
            log.close();
            log = null;
            leader().ifPresent(this::resign);
        }
        if (log == null && changed != null && changed.isLeader()) {
            TermLog begun = new TermLog(environment, changed, draft.get());
            log = begun;
            environment.loop().execute(() -> takeOver(begun));
        }
    }

    CompletableFuture<Boolean> hasDraftDrifted() {
        return draft.get().hasDrifted();
    }

    void afterApply(ControlCommand entry) {
        draft.get().follow(entry);
        leader().ifPresent(Leader::afterApply);
    }

    /** The next leadership is the first after a forced recovery, which outranks this one, whatever the dates are. */
    void noteLostHistory(long rememberedForce) {
        lastForce = rememberedForce;
        historyLost = true;
    }

    private void takeOver(TermLog termLog) {
        if (!termLog.isCurrent()) {
            return;
        }
        OldVersionRaise.runIfNeeded(environment, state, termLog)
                .thenCompose(_ -> noteForce(termLog))
                .thenCompose(_ -> takeover.run(termLog))
                .whenComplete((timeline, failure) -> {
                    if (failure == null) {
                        environment.loop().execute(() -> lead(termLog, timeline));
                    } else {
                        environment.loop().schedule(TAKEOVER_RETRY, () -> takeOver(termLog));
                    }
                });
    }

    private CompletableFuture<Void> noteForce(TermLog termLog) {
        return historyLost
                ? termLog.propose(ControlCommand.newBuilder()
                                .setForceControllers(Math.max(environment.wallClockMicros(), lastForce + 1)))
                        .thenRun(() -> historyLost = false)
                : Futures.done();
    }

    private void lead(TermLog termLog, Timeline timeline) {
        if (termLog.isCurrent()) {
            LOG.info("Leading the controllers, in epoch {} of the clock", timeline.epoch());
            long nowNanos = environment.loop().nanoTime();
            ownClock.observe(timeline.read(nowNanos, state.clock().getCeilingMicros()), nowNanos);
            witnesses = new Witnesses(state);
            leader = new Leader(
                    new Term(environment, settings, state, termLog, witnesses),
                    timeline,
                    takeover::agreedDate,
                    planner);
            state.plugins().forEach(ControlPlugin::lead);
        }
    }

    private void resign(Leader former) {
        LOG.info("No longer leading the controllers");
        leader = null;
        state.plugins().forEach(ControlPlugin::follow);
        former.close();
    }

    @Override
    public Environment environment() {
        return environment;
    }

    @Override
    public Catalog catalog() {
        return state.catalog();
    }

    @Override
    public boolean accountsFor(long version) {
        return state.accountsFor(version);
    }

    @Override
    public <Q extends MessageLite, R extends MessageLite> void serve(
            Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
        serve(method, handler, _ -> {});
    }

    /** Also shows the requests that are sent on to the leader. */
    public <Q extends MessageLite, R extends MessageLite> void serve(
            Method<Q, R> method, Function<Q, CompletableFuture<R>> handler, Consumer<Q> turnedAway) {
        environment.rpc().serve(method, request -> {
            if (leader == null) {
                turnedAway.accept(request);
            }
            return asLeader(_ -> handler.apply(request));
        });
    }

    @Override
    public CompletableFuture<ByteString> propose(ControlPlugin plugin, ByteString command) {
        PluginBytes.Builder addressed =
                PluginBytes.newBuilder().setPlugin(plugin.name()).setBytes(command);
        return asLeader(current ->
                        current.log().propose(ControlCommand.newBuilder().setPlugin(addressed)))
                .thenApply(ControlResult::getPluginResult);
    }

    @Override
    public CompletableFuture<Void> confirmLeadership() {
        return asLeader(current -> current.log().barrier());
    }

    private <T> CompletableFuture<T> asLeader(Function<Leader, CompletableFuture<T>> work) {
        try {
            return work.apply(requireLeader());
        } catch (MinitableException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    @Override
    public ClockReading clock() {
        return requireLeader().clock();
    }

    @Override
    public List<Member> nodes(NodeRole role) {
        return requireLeader().members(role);
    }

    @Override
    public boolean hasHeardEveryone() {
        return requireLeader().hasHeardEveryone();
    }

    @Override
    public Confirmation confirmation() {
        return witnesses.confirmationBy(tabletServers());
    }

    @Override
    public boolean isSavedByServers(long version) {
        return witnesses.haveSaved(tabletServers(), version);
    }

    private List<Server> tabletServers() {
        return nodes(NodeRole.TABLET).stream().map(Member::server).toList();
    }

    @Override
    public boolean hasForceSpread() {
        return requireLeader().hasForceSpread();
    }

    @Override
    public boolean hasMandate() {
        return requireLeader().hasMandate();
    }

    @Override
    public int countNodes(NodeRole role) {
        return state.nodes().withRole(role).size();
    }

    @Override
    public List<TabletRoute> tablets(long tableId, KeyRange keys) {
        return requireLeader().routes(tableId, table -> table.overlapping(keys));
    }

    @Override
    public Optional<TabletRoute> tabletAt(long tableId, Key key) {
        return requireLeader().routes(tableId, table -> List.of(table.tabletAt(key))).stream()
                .findFirst();
    }

    @Override
    public List<KeyRange> someTablets(long tableId, int count) {
        return state.directory().table(tableId).stream()
                .flatMap(table -> table.some(count).stream().map(entry -> table.rangeOf(entry.getTablet())))
                .map(Messages::range)
                .toList();
    }

    @Override
    public Optional<Key> middleBoundary(long tableId, KeyRange keys) {
        return state.directory().table(tableId).flatMap(table -> table.middleBoundary(keys));
    }

    @Override
    public boolean hasStarted(long tableId) {
        return state.directory().table(tableId).filter(TableTablets::hasStarted).isPresent();
    }
}
