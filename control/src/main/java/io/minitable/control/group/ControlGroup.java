package io.minitable.control.group;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.control.agent.NodeMemory;
import io.minitable.control.plugin.ControlContext;
import io.minitable.control.state.ControlState;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.ControlResult;
import io.minitable.protocol.ControlSnapshot;
import io.minitable.protocol.ControllerLog;
import io.minitable.protocol.HeartbeatRequest;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.ProbeControllerResponse;
import io.minitable.replication.ReplicaStatus;
import io.minitable.replication.ReplicatedGroup;
import io.minitable.replication.ReplicationHost;
import io.minitable.replication.consensus.Members;
import io.minitable.replication.disk.Disk;
import io.minitable.replication.heap.HeapState;
import io.minitable.replication.heap.HeapStore;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.KnownFields;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This controller's replica of the controllers' Raft group, and the upkeep of the group's members. */
public final class ControlGroup {
    private static final Logger LOG = LoggerFactory.getLogger(ControlGroup.class);
    private static final long GROUP_ID = 1;
    private static final Duration UPKEEP_INTERVAL = Duration.ofMillis(100);
    private static final int UPKEEPS_BETWEEN_COMPLAINTS = 100;
    private static final int UPKEEPS_BETWEEN_ASKING = 10;
    private static final Duration HANDOVER_TIME = Duration.ofMillis(300);

    /** How long a force waits for the other controllers, which may be starting too, to speak against it. */
    private static final Duration FORCE_PATIENCE = Duration.ofSeconds(5);

    private final Environment environment;
    private final ControlState state;
    private final Leadership leadership;
    private final ControllerProbes probes;
    private final Callers callers;
    private final Relief relief;
    private final HeapStore<ControlResult> store;
    private final ReplicationHost<ControlResult> host;
    private final String forceToken;
    private long rememberedForce;
    private int upkeepsWithoutLeader;
    private volatile boolean caughtUp;
    private volatile boolean votes;

    /** Reads the disk, and blocks meanwhile. */
    public ControlGroup(
            Environment environment,
            Disk disk,
            ControlState state,
            Leadership leadership,
            ControllerProbes probes,
            Callers callers) {
        this.environment = environment;
        this.state = state;
        this.leadership = leadership;
        this.probes = probes;
        this.callers = callers;
        this.relief = new Relief(environment, state, callers);
        this.forceToken = environment.settings().text("controller.force_recovery", "");
        Machine machine = new Machine(state.save());
        this.store = new HeapStore<>(environment, disk, _ -> machine.reset());
        this.host = ReplicationHost.start(environment, "control", disk, store);
        environment.loop().execute(this::begin);
    }

    private void begin() {
        probes.serve(this::hasHistory, () -> replica().map(this::describeLog));
        relief.serve(this::replica);
        new SlowDisk(environment).start(host::takeSyncTime, this::votes, this::replica);
        host.useArbiters("tablet", () -> state.nodes().localitiesOf(NodeRole.TABLET));
        if (!hasHistory()) {
            new Founding(environment, probes, this::hasHistory, this::found).attempt();
        }
        if (isNamed()) {
            forceUnlessOutdated(environment.loop().nanoTime() + FORCE_PATIENCE.toNanos());
        }
        environment.loop().every(UPKEEP_INTERVAL, this::keepUp);
    }

    private Optional<ReplicatedGroup<ControlResult>> replica() {
        return host.group(GROUP_ID);
    }

    private List<String> tabletServers() {
        return state.nodes().addressesOf(NodeRole.TABLET);
    }

    private boolean hasHistory() {
        return replica().isPresent() || host.wasRemoved(GROUP_ID);
    }

    private void found(List<NodeRef> founders) {
        var _ = host.create(GROUP_ID, store.create(GROUP_ID, founders));
    }

    public CompletableFuture<Boolean> hasDraftDrifted() {
        return leadership.hasDraftDrifted();
    }

    public Optional<String> forceToken() {
        return replica().flatMap(this::forceTokenOf);
    }

    /**
     * It names this node, its members' index and the last force, so a setting that is left in place, or given to all, forces once.
     * A replica that has lost its state has none.
     */
    private Optional<String> forceTokenOf(ReplicatedGroup<ControlResult> group) {
        long lastForce = Math.max(rememberedForce, state.catalog().state().getForcedAt());
        return nameOf(group).map(name -> lastForce == 0 ? name : name + "@" + lastForce);
    }

    private Optional<String> nameOf(ReplicatedGroup<ControlResult> group) {
        return Optional.of(environment.self().getName() + "@" + group.members().getIndex())
                .filter(_ -> group.status().hasState());
    }

    private boolean isNamed() {
        return replica()
                .flatMap(this::nameOf)
                .filter(name -> (forceToken + "@").startsWith(name + "@"))
                .isPresent();
    }

    /** Says whether there was an answer, or is nobody to ask. */
    private CompletableFuture<Boolean> askLastForce() {
        List<String> servers = tabletServers();
        return probes.askServers(servers).thenApply(answers -> {
            answers.forEach(answer -> rememberedForce = Math.max(rememberedForce, answer.getForcedAt()));
            return !answers.isEmpty() || servers.isEmpty();
        });
    }

    /** An old copy of this folder has the old token again. Only another node can tell that it has been used. */
    private void forceUnlessOutdated(long untilNanos) {
        CompletableFuture<Boolean> serverAnswered = askLastForce();
        probes.askOthers().thenAcceptBoth(serverAnswered, (answers, hasServer) -> {
            if (!isNamed()) {
                LOG.warn("Not forced: the other controllers have brought this one up to date");
                return;
            }
            ReplicatedGroup<ControlResult> group = replica().orElseThrow();
            Optional<ProbeControllerResponse> later = answers.stream()
                    .filter(answer -> !answer.getLog().getForceToken().isEmpty()
                            && answer.getLog().getMembersIndex()
                                    > group.members().getIndex())
                    .findFirst();
            if (later.isPresent()) {
                LOG.warn(
                        "Not forced: {} has a later history. Remove controller.force_recovery, or stop that controller first",
                        later.get().getNode().getName());
            } else if ((!hasServer
                            || lacksClusterId()
                            || answers.size() < probes.addresses().size() - 1)
                    && environment.loop().nanoTime() - untilNanos < 0) {
                environment.loop().schedule(UPKEEP_INTERVAL, () -> forceUnlessOutdated(untilNanos));
            } else if (lacksClusterId()) {
                probes.saveClusterId(likeliestClusterId(group)).thenRun(() -> forceUnlessOutdated(untilNanos));
            } else if (forceToken().equals(Optional.of(forceToken))) {
                force(group);
            } else {
                LOG.warn(
                        "Not forced: controller.force_recovery does not name the last force. If the controllers that went on from"
                                + " that are lost for good, set it to {}",
                        forceToken().orElseThrow());
            }
        });
    }

    private boolean lacksClusterId() {
        return state.clusterId() == 0 && !probes.knowsCluster();
    }

    /** The first releases drew it at random, so only the nodes that are calling can tell. */
    private long likeliestClusterId(ReplicatedGroup<ControlResult> group) {
        long derived = probes.clusterId(Members.all(group.members()));
        List<Long> claimed = callers.heartbeats().stream()
                .map(HeartbeatRequest::getClusterId)
                .filter(id -> id != NodeMemory.NO_CLUSTER)
                .distinct()
                .toList();
        return claimed.size() == 1 ? claimed.getFirst() : derived;
    }

    private void force(ReplicatedGroup<ControlResult> group) {
        LOG.warn("Forced by an operator: this controller goes on alone, and what only the others knew is lost");
        leadership.noteLostHistory(rememberedForce);
        var _ = group.force();
    }

    private void keepUp() {
        caughtUp = replica().map(group -> group.status().caughtUp()).orElse(false);
        votes = caughtUp
                && replica()
                        .filter(group -> group.members().getVotersList().contains(environment.self()))
                        .isPresent();
        replica().ifPresent(group -> {
            if (leadership.leader().isPresent()) {
                replaceVoters(group);
            }
            relief.review(group);
            upkeepsWithoutLeader = group.leader().isPresent() ? 0 : upkeepsWithoutLeader + 1;
            if (upkeepsWithoutLeader % UPKEEPS_BETWEEN_ASKING == 1) {
                var _ = askLastForce();
            }
            if (upkeepsWithoutLeader % UPKEEPS_BETWEEN_COMPLAINTS == UPKEEPS_BETWEEN_COMPLAINTS - 1) {
                complain(group);
            }
        });
    }

    private ControllerLog describeLog(ReplicatedGroup<ControlResult> group) {
        ReplicaStatus status = group.status();
        return ControllerLog.newBuilder()
                .setLastTerm(status.lastTerm())
                .setLastIndex(status.furthestIndex())
                .setDamaged(status.damaged())
                .addAllWaitingFor(
                        status.waitingFor().stream().map(NodeRef::getName).toList())
                .setMembersIndex(group.members().getIndex())
                .setForceToken(forceTokenOf(group).orElse(""))
                .build();
    }

    private void complain(ReplicatedGroup<ControlResult> group) {
        ReplicaStatus status = group.status();
        LOG.warn(
                "This controller knows no leader. It waits for {}, and its {} ends at term {}, index {}. See to its disk, its "
                        + "network and the other controllers. Only if their data is lost for good, restart the one with the "
                        + "latest log with --set controller.force_recovery=VALUE, which for this one is {}",
                status.waitingFor().stream().map(NodeRef::getName).toList(),
                status.damaged() ? "damaged log" : "log",
                status.lastTerm(),
                status.furthestIndex(),
                forceTokenOf(group).orElse("missing, as it has lost its state"));
    }

    /**
     * The voters should be whoever last registered as a controller at each address of the join list. One at another
     * address gives way only once it is draining or gone, as leaders differ about the list while it is being changed.
     */
    private void replaceVoters(ReplicatedGroup<ControlResult> group) {
        Map<String, NodeRef> wanted = new TreeMap<>();
        List<NodeRef> voters = group.members().getVotersList();
        voters.forEach(voter -> wanted.put(voter.getAddress(), voter));
        List<ControlContext.Member> controllers = leadership.nodes(NodeRole.CONTROLLER);
        for (ControlContext.Member member : controllers) {
            if (member.server().up()
                    && !(member.server().draining() && voters.size() == 1)
                    && probes.addresses().contains(member.node().getAddress())) {
                wanted.put(member.node().getAddress(), member.node());
            }
        }
        List<NodeRef> staying = controllers.stream()
                .filter(member -> !member.server().leaving())
                .map(ControlContext.Member::node)
                .toList();
        if (probes.addresses().size() > 1) {
            wanted.values()
                    .removeIf(node -> !probes.addresses().contains(node.getAddress()) && !staying.contains(node));
        }
        if (wanted.size() < Members.MAX_VOTERS
                && Members.all(group.members()).size() < Members.MAX_VOTERS
                && passOnLonePlace(group, controllers)) {
            return;
        }
        boolean settled = Members.all(group.members()).size() == wanted.size() && voters.containsAll(wanted.values());
        if (wanted.size() == probes.addresses().size() && !settled) {
            group.setVoters(List.copyOf(wanted.values()));
        } else if (!staying.contains(environment.self()) && staying.size() >= voters.size()) {
            // Its own list names it, so only another leader can give its place away.
            var _ = handOver();
        }
    }

    /** A lone controller that is drained gives its place to one other, once every node would find that. Says if this is under way. */
    private boolean passOnLonePlace(ReplicatedGroup<ControlResult> group, List<ControlContext.Member> controllers) {
        List<NodeRef> members = Members.all(group.members());
        boolean isDrained =
                controllers.stream().anyMatch(each -> each.server().draining() && members.contains(each.node()));
        Optional<NodeRef> successor = controllers.stream()
                .filter(each ->
                        isDrained && each.server().up() && !each.server().draining())
                .map(ControlContext.Member::node)
                .max(Comparator.comparing(members::contains));
        successor
                .filter(node ->
                        members.contains(node) || leadership.requireLeader().allKnowTheControllers())
                .ifPresent(node -> group.setVoters(List.of(node)));
        return successor.isPresent();
    }

    /** Any thread may ask. */
    public boolean isCaughtUp() {
        return caughtUp;
    }

    /** Whether it has caught up and is a voter, as a replica that is still being added is not. Any thread may ask. */
    public boolean votes() {
        return votes;
    }

    /** Hands over, and stops the replica cleanly. */
    public CompletableFuture<Void> shutDown() {
        return handOver().thenCompose(_ -> {
            leadership.onChange(null);
            return host.shutDown();
        });
    }

    /** Passes the leadership on, if this controller has it and another is up. */
    private CompletableFuture<Void> handOver() {
        if (leadership.leader().isEmpty()) {
            return Futures.done();
        }
        ReplicatedGroup<ControlResult> group = replica().orElseThrow();
        return group.successors().stream()
                .findFirst()
                .map(successor -> {
                    group.transferLeadership(successor);
                    return environment.loop().after(HANDOVER_TIME);
                })
                .orElseGet(Futures::done);
    }

    /** The state as the replication layer sees it. */
    private final class Machine implements HeapState<ControlResult> {
        private final ControlSnapshot empty;

        Machine(ControlSnapshot empty) {
            this.empty = empty;
        }

        Machine reset() {
            restore(empty.toByteString());
            return this;
        }

        @Override
        public ControlResult apply(long index, ByteString command) {
            try {
                ControlCommand entry = KnownFields.parse(ControlCommand.parser(), command);
                ControlResult result = state.apply(entry);
                leadership.afterApply(entry);
                return result;
            } catch (InvalidProtocolBufferException unreadable) {
                throw environment.halt("entry " + index + " of the controllers' log cannot be read", unreadable);
            }
        }

        /** No release has let the ceiling fall. */
        @Override
        public long time() {
            return state.clock().getCeilingMicros();
        }

        @Override
        public Supplier<ByteString> save() {
            Supplier<ControlSnapshot> snapshot = state.capture();
            return () -> snapshot.get().toByteString();
        }

        @Override
        public void restore(ByteString saved) {
            try {
                state.restore(KnownFields.parse(ControlSnapshot.parser(), saved));
            } catch (InvalidProtocolBufferException unreadable) {
                throw environment.halt("the controllers' snapshot cannot be read", unreadable);
            }
        }

        @Override
        public void onChange(ReplicatedGroup<ControlResult> group) {
            leadership.onChange(group);
        }

        @Override
        public void onRemoved() {
            leadership.onChange(null);
        }
    }
}
