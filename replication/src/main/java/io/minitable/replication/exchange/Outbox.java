package io.minitable.replication.exchange;

import io.minitable.protocol.Empty;
import io.minitable.protocol.GroupBatch;
import io.minitable.protocol.GroupBeat;
import io.minitable.protocol.GroupMessage;
import io.minitable.protocol.GroupPulse;
import io.minitable.protocol.NodeRef;
import io.minitable.replication.consensus.Contacts;
import io.minitable.replication.consensus.Message;
import io.minitable.replication.log.SharedLog;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Method;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Gathers the messages of all groups into one batch for each peer and each turn of the loop. */
public final class Outbox {
    private static final int MAX_BATCH_BYTES = 2 << 20;

    /** A beat that tells of such a delay is soon followed by another. */
    public static final int FOLLOWED_DELAY_MILLIS = 40;

    private static final Duration FOLLOW_UP = Duration.ofMillis(15);

    private final Environment environment;
    private final Method<GroupBatch, Empty> method;
    private final Contacts contacts;
    private final SharedLog log;
    private final BooleanSupplier stuck;
    private final Rounds rounds;
    private final Pulses pulses;
    private final OwnDelays delays;
    private final Map<Long, NodeRef> lastHeard = new HashMap<>();
    private final Map<String, Long> occupants = new HashMap<>();
    private final Set<Long> fenced = new HashSet<>();
    private final Map<Long, Batch> batches = new HashMap<>();
    private final List<Batch> due = new ArrayList<>();
    private final Queue<Runnable> lastWords = new ArrayDeque<>();
    private final List<Speaker> speakers = new ArrayList<>();
    private boolean scheduled;

    /** A group that has something to send. */
    public interface Speaker {
        /** Sends it, and changes nothing that a beat speaks of. */
        void speak();
    }

    public Outbox(
            Environment environment,
            Method<GroupBatch, Empty> method,
            Method<GroupPulse, Empty> pulse,
            Contacts contacts,
            SharedLog log,
            BooleanSupplier stuck) {
        this.environment = environment;
        this.method = method;
        this.contacts = contacts;
        this.log = log;
        this.stuck = stuck;
        this.rounds = new Rounds(environment.random().nextLong());
        this.pulses = new Pulses(environment, pulse, rounds);
        this.delays = new OwnDelays(environment.loop());
    }

    public OwnDelays delays() {
        return delays;
    }

    public Rounds rounds() {
        return rounds;
    }

    /** The peers that are fenced. They are promised no floor, since the disk must hold all that they were promised. */
    public Set<Long> fenced() {
        return fenced;
    }

    /** Drops what has not been sent, and goes on as another run of the process. */
    public void beginAgain() {
        due.clear();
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

    /** Tells whoever has an address who this node is, and how far this process has seen it. */
    public void introduce(NodeRef target) {
        transmit(new Batch(target), target.getAddress());
    }

    /** Sends a beat at the end of this turn. */
    public void greet(NodeRef target) {
        var _ = batch(target);
    }

    /** Sends a beat, unless an earlier one said that the floor is synced this far. */
    public void tellFloor(NodeRef target, long time) {
        Batch batch = batches.get(target.getId());
        if ((batch == null ? 0 : batch.toldFloor) < time) {
            greet(target);
        }
    }

    /** Sends a beat, and asks for one in return. */
    public void ask(NodeRef target) {
        batch(target).asks = true;
    }

    /** Greets those of the targets that have been sent nothing since the last call. */
    public void greetNeglected(Collection<NodeRef> targets) {
        for (NodeRef target : targets) {
            Batch batch = batches.computeIfAbsent(target.getId(), _ -> new Batch(target));
            if (!batch.sentLately) {
                transmit(batch);
            }
            batch.sentLately = false;
        }
        sendPulses();
    }

    /** Greets those of the targets that have been sent nothing for so long, and gives the time until the next one will have been. */
    public long greetAfter(long silenceNanos, Collection<NodeRef> targets) {
        long nowNanos = environment.loop().nanoTime();
        long untilNextNanos = silenceNanos;
        for (NodeRef target : targets) {
            Batch batch = batches.get(target.getId());
            long leftNanos = batch == null ? 0 : batch.sentNanos + silenceNanos - nowNanos;
            if (leftNanos <= 0) {
                greet(target);
            } else {
                untilNextNanos = Math.min(untilNextNanos, leftNanos);
            }
        }
        sendPulses();
        return untilNextNanos;
    }

    private void sendPulses() {
        if (log.hungFor().isZero()) {
            pulses.send();
        }
    }

    public NodeRef current(NodeRef node) {
        return lastHeard.getOrDefault(node.getId(), node);
    }

    public @Nullable NodeRef find(long nodeId) {
        return lastHeard.get(nodeId);
    }

    public void send(NodeRef target, GroupMessage message) {
        Batch batch = batch(target);
        batch.messages.add(message);
        batch.messageBytes += message.getSerializedSize();
        transmitIfFull(batch);
    }

    /** Only for a {@link Speaker} that is speaking. */
    public void send(NodeRef target, long groupId, Message message) {
        Batch batch = batch(target);
        batch.flat.add(groupId, message);
        transmitIfFull(batch);
    }

    /** Runs a task at the end of this turn, in time for what it sends to go with the turn's batches. */
    public void atEndOfTurn(Runnable task) {
        lastWords.add(task);
        schedule();
    }

    /** Lets a group speak after all of this turn's tasks. */
    public void callOn(Speaker speaker) {
        speakers.add(speaker);
        schedule();
    }

    private Batch batch(NodeRef target) {
        Batch batch = batches.get(target.getId());
        if (batch == null) {
            batch = new Batch(target);
            batches.put(target.getId(), batch);
        }
        if (!batch.isDue) {
            batch.isDue = true;
            due.add(batch);
            schedule();
        }
        return batch;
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
        speakers.forEach(Speaker::speak);
        speakers.clear();
        scheduled = false;
        for (Batch batch : due) {
            batch.isDue = false;
            transmit(batch);
        }
        due.clear();
    }

    private void transmitIfFull(Batch batch) {
        if (batch.messageBytes + batch.flat.size() >= MAX_BATCH_BYTES) {
            transmit(batch);
        }
    }

    private void transmit(Batch batch) {
        transmit(batch, current(batch.target).getAddress());
    }

    private void transmit(Batch batch, String address) {
        long targetId = batch.target.getId();
        GroupBeat.Builder beat = contacts.beat(targetId)
                .setFloor(log.floor())
                .setSyncedFloor(fenced.contains(targetId) ? 0 : log.syncedFloor())
                .setDiskFull(log.isDiskFull())
                .setDiskSlow(log.isSlow())
                .setNoRoom(log.hasNoRoom())
                .setStuck(stuck.getAsBoolean())
                .setColdTicks(contacts.coldTicks())
                .setAsks(batch.asks);
        delays.stamp(beat, batch.sentNanos);
        if (beat.getDelayMillis() >= FOLLOWED_DELAY_MILLIS) {
            followUp(batch);
        }
        GroupBatch.Builder message = GroupBatch.newBuilder()
                .setSender(environment.self())
                .setReceiverId(targetId)
                .setBeat(beat)
                .setRaft(batch.flat.take())
                .addAllMessages(batch.messages);
        batch.messages.clear();
        batch.messageBytes = 0;
        batch.asks = false;
        batch.sentLately = true;
        batch.sentNanos = environment.loop().nanoTime();
        batch.toldFloor = log.syncedFloor();
        rounds.stamp(message);
        // Beats say that the node takes part. One whose disk hangs cannot, and its peers go on only without one that is
        // silent.
        if (log.hungFor().isZero()) {
            environment.rpc().send(address, method, message.build());
            pulses.noteSent(targetId, address, message.getRaft().size());
        }
    }

    /** A peer that has been told of a delay takes silence for more of it, so it soon hears whether that is over. */
    private void followUp(Batch batch) {
        if (!batch.isFollowed) {
            batch.isFollowed = true;
            environment.loop().schedule(FOLLOW_UP, () -> {
                batch.isFollowed = false;
                greet(batch.target);
            });
        }
    }

    private static final class Batch {
        final NodeRef target;
        final FlatMessages flat = new FlatMessages();
        final List<GroupMessage> messages = new ArrayList<>();
        int messageBytes;
        boolean asks;
        boolean isDue;
        boolean isFollowed;
        boolean sentLately;
        long sentNanos;
        long toldFloor;

        Batch(NodeRef target) {
            this.target = target;
        }
    }
}
