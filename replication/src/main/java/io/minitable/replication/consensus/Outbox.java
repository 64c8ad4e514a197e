package io.minitable.replication.consensus;

import io.minitable.protocol.Empty;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.NodeRef;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Method;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Gathers the messages of all groups into one batch for each peer and each turn of the loop. */
public final class Outbox {
    private static final int MAX_BATCH_BYTES = 2 << 20;

    private final Environment environment;
    private final Method<GroupBatch, Empty> method;
    private final Map<Long, NodeRef> lastHeard = new HashMap<>();
    private final Map<String, Long> occupants = new HashMap<>();
    private final Map<Long, Batch> batches = new LinkedHashMap<>();
    private final Queue<Runnable> lastWords = new ArrayDeque<>();
    private final Set<Long> addressed = new HashSet<>();
    private final Rounds rounds;
    private boolean scheduled;

    public Outbox(Environment environment, Method<GroupBatch, Empty> method) {
        this.environment = environment;
        this.method = method;
        this.rounds = new Rounds(environment.random().nextLong());
    }

    public Rounds rounds() {
        return rounds;
    }

    /** Drops what has not been sent, and goes on as another run of the process. */
    public void beginAgain() {
        batches.clear();
        rounds.beginRun(environment.random().nextLong());
    }

    /** Notes where a node is now. Members name the address that it had when they were chosen. */
    public void heardFrom(NodeRef node) {
        lastHeard.put(node.getId(), node);
        occupants.put(node.getAddress(), node.getId());
    }

    /** Whether another node has answered from this one's address, as it would after its disk was emptied. */
    public boolean isReplaced(NodeRef node) {
        return occupants.getOrDefault(current(node).getAddress(), node.getId()) != node.getId();
    }

    /** Tells a node who is at this address, and how far this process has seen it. */
    public void introduce(NodeRef target) {
        transmit(new Batch(target));
    }

    /** Introduces this node to those of the targets that it has sent nothing since the last call. */
    public void greetNeglected(Collection<NodeRef> targets) {
        targets.stream()
                .filter(target -> !addressed.contains(target.getId()))
                .map(this::current)
                .forEach(this::introduce);
        addressed.clear();
    }

    public NodeRef current(NodeRef node) {
        return lastHeard.getOrDefault(node.getId(), node);
    }

    public @Nullable NodeRef find(long nodeId) {
        return lastHeard.get(nodeId);
    }

    public void send(NodeRef target, GroupMessage message) {
        Batch batch = batches.computeIfAbsent(target.getId(), _ -> new Batch(current(target)));
        batch.messages.add(message);
        batch.sizeBytes += message.getSerializedSize();
        if (batch.sizeBytes >= MAX_BATCH_BYTES) {
            batches.remove(target.getId());
            transmit(batch);
        }
        schedule();
    }

    /** Runs a task at the end of this turn, in time for what it sends to go with the turn's batches. */
    public void atEndOfTurn(Runnable task) {
        lastWords.add(task);
        schedule();
    }

    private void schedule() {
        if (!scheduled) {
            scheduled = true;
            environment.loop().execute(this::flush);
        }
    }

    private void flush() {
        for (Runnable task = lastWords.poll(); task != null; task = lastWords.poll()) {
            task.run();
        }
        scheduled = false;
        batches.values().forEach(this::transmit);
        batches.clear();
    }

    private void transmit(Batch batch) {
        GroupBatch.Builder message = GroupBatch.newBuilder()
                .setSender(environment.self())
                .setReceiverId(batch.target.getId())
                .addAllMessages(batch.messages);
        rounds.stamp(message);
        addressed.add(batch.target.getId());
        environment.rpc().send(batch.target.getAddress(), method, message.build());
    }

    private static final class Batch {
        final NodeRef target;
        final List<GroupMessage> messages = new ArrayList<>();
        int sizeBytes;

        Batch(NodeRef target) {
            this.target = target;
        }
    }
}
