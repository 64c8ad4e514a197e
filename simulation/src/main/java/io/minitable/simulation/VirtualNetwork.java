package io.minitable.simulation;

import com.google.protobuf.MessageLite;
import io.minitable.rpc.Method;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Carries messages between virtual processes. Until told otherwise it loses none, and keeps each link in order. */
public final class VirtualNetwork {
    private final World world;
    private final RandomGenerator random;
    private final Map<String, VirtualProcess> processes = new HashMap<>();
    private final Set<Link> cutLinks = new HashSet<>();
    private final Map<String, Delay> delays = new HashMap<>();
    private final Map<Link, Long> lastArrivalNanos = new HashMap<>();
    private final Map<Connection, Long> busyUntilNanos = new HashMap<>();
    private final Queue<Held> held = new ArrayDeque<>();
    private final Map<String, List<Runnable>> remembered = new TreeMap<>();
    private int rememberedForEachMethod;
    private long bytesPerSecond = Long.MAX_VALUE;
    private boolean relays;
    private boolean refusesForTheDead;
    private Conditions conditions = Conditions.HEALTHY;
    private Predicate<Packet> holdRule = _ -> false;
    private Consumer<Packet> observer = _ -> {};
    private Consumer<Packet> tap = _ -> {};

    private record Link(String from, String to) {}

    private record Delay(double share, long nanos) {}

    private record Connection(Link link, boolean bulk) {}

    private record Held(Packet packet, Runnable transmission) {}

    /** A request, an answer or a one-way message, on its way. */
    public record Packet(String from, String to, Method<?, ?> method, MessageLite message, boolean isAnswer) {}

    /**
     * How the network treats each packet. The shares are probabilities.
     *
     * @param lateShare packets that take up to {@code maxLateness} longer, and so arrive out of order
     */
    public record Conditions(
            Duration maxLatency, double lostShare, double repeatedShare, double lateShare, Duration maxLateness) {
        public static final Conditions HEALTHY = new Conditions(Duration.ofMillis(1), 0, 0, 0, Duration.ZERO);
    }

    VirtualNetwork(World world, RandomGenerator random) {
        this.world = world;
        this.random = random;
    }

    public void setConditions(Conditions conditions) {
        this.conditions = conditions;
    }

    /** Limits each connection. As in a real process, bulk calls have one of their own. */
    public void setBytesPerSecond(long limit) {
        bytesPerSecond = limit;
    }

    /** Processes that start from now on route round cut links, as real ones do. Otherwise a cut stands for one with no way round. */
    public void allowRelays() {
        relays = true;
    }

    /** From now on a process that has died leaves its machine running, which refuses its peers' messages. Otherwise those are just lost. */
    public void refuseForTheDead() {
        refusesForTheDead = true;
    }

    boolean refuses(String from, String to) {
        return refusesForTheDead && processAt(to) == null && !isCut(from, to);
    }

    public boolean hasRelays() {
        return relays;
    }

    /** Drops all that one address sends to the other. */
    public void cutOneWay(String from, String to) {
        cutLinks.add(new Link(from, to));
    }

    public void cut(String first, String second) {
        cutOneWay(first, second);
        cutOneWay(second, first);
    }

    /** Cuts the address off from all the others that there are now. */
    public void isolate(String address) {
        processes.keySet().stream().filter(other -> !other.equals(address)).forEach(other -> cut(address, other));
    }

    /** Holds up a share of what an address sends, and all that follows on the same link, as TCP does when it has lost a packet. */
    public void delayFrom(String address, double share, Duration delay) {
        delays.put(address, new Delay(share, delay.toNanos()));
    }

    /** Mends every cut, and ends the delays. */
    public void heal() {
        delays.clear();
        cutLinks.clear();
    }

    /** Keeps back the packets that match, from now on, until {@link #release}. */
    public void hold(Predicate<Packet> rule) {
        holdRule = rule;
    }

    public int heldCount() {
        return held.size();
    }

    /** Stops holding, and sends on what was held. */
    public void release() {
        holdRule = _ -> false;
        release(_ -> true);
    }

    /** Stops holding, and drops what was held. */
    public void loseHeld() {
        held.clear();
        release();
    }

    /** Sends on the held packets that match, and goes on holding. */
    public void release(Predicate<Packet> which) {
        for (Iterator<Held> each = held.iterator(); each.hasNext(); ) {
            Held next = each.next();
            if (which.test(next.packet())) {
                each.remove();
                next.transmission().run();
            }
        }
    }

    /** From now on keeps this many requests of each method, old and new, for {@link #repeatOldRequests}. */
    public void rememberRequests(int forEachMethod) {
        rememberedForEachMethod = forEachMethod;
    }

    /** Makes sure that no request so far is ever repeated. */
    public void forgetRequests() {
        remembered.clear();
    }

    /** Delivers about half of the remembered requests again, as the stalest of retries. */
    public void repeatOldRequests() {
        remembered
                .values()
                .forEach(requests ->
                        requests.stream().filter(_ -> random.nextBoolean()).forEach(Runnable::run));
    }

    /** Shows a tap every packet as it is sent, whatever observers come and go. */
    public void tap(Consumer<Packet> added) {
        tap = tap.andThen(added);
    }

    /** Shows the observer every packet as it is sent. */
    public void observe(Consumer<Packet> observer) {
        this.observer = observer;
    }

    void attach(VirtualProcess process) {
        VirtualProcess previous = processes.put(process.self().getAddress(), process);
        if (previous != null && previous.isAlive()) {
            throw new IllegalStateException(process.self().getAddress() + " is in use");
        }
    }

    void detach(VirtualProcess process) {
        processes.remove(process.self().getAddress());
    }

    @Nullable
    VirtualProcess processAt(String address) {
        VirtualProcess process = processes.get(address);
        return process != null && process.isAlive() ? process : null;
    }

    public boolean isCut(String from, String to) {
        return cutLinks.contains(new Link(from, to));
    }

    /** Runs the arrival once, twice or never. */
    void carry(Packet packet, Runnable arrival) {
        tap.accept(packet);
        observer.accept(packet);
        Link link = new Link(packet.from, packet.to);
        if (bytesPerSecond == Long.MAX_VALUE) {
            carry(packet, link, arrival);
            return;
        }
        long sendingNanos = packet.message.getSerializedSize() * 1_000_000_000L / bytesPerSecond;
        long sentNanos = busyUntilNanos.merge(
                new Connection(link, packet.method.lane() == Method.Lane.BULK),
                world.nowNanos() + sendingNanos,
                (busy, alone) -> Math.max(busy + sendingNanos, alone));
        world.schedule(sentNanos - world.nowNanos(), () -> carry(packet, link, arrival));
    }

    private void carry(Packet packet, Link link, Runnable arrival) {
        if (rememberedForEachMethod > 0 && !packet.isAnswer) {
            remember(packet.method.name(), () -> transmit(link, arrival));
        }
        if (holdRule.test(packet)) {
            held.add(new Held(packet, () -> transmit(link, arrival)));
        } else if (!cutLinks.contains(link) && !happens(conditions.lostShare)) {
            transmit(link, arrival);
            if (happens(conditions.repeatedShare)) {
                transmit(link, arrival);
            }
        }
    }

    private void remember(String method, Runnable request) {
        List<Runnable> requests = remembered.computeIfAbsent(method, _ -> new ArrayList<>());
        if (requests.size() < rememberedForEachMethod) {
            requests.add(request);
        } else if (random.nextInt(8) == 0) {
            requests.set(random.nextInt(requests.size()), request);
        }
    }

    private void transmit(Link link, Runnable arrival) {
        long maxNanos = conditions.maxLatency.toNanos();
        Delay delay = delays.get(link.from);
        long heldUpNanos = delay != null && happens(delay.share) ? delay.nanos : 0;
        long dueNanos = lastArrivalNanos.merge(
                link, world.nowNanos() + heldUpNanos + random.nextLong(maxNanos / 10, maxNanos + 1), Math::max);
        long latenessNanos = happens(conditions.lateShare) ? random.nextLong(conditions.maxLateness.toNanos() + 1) : 0;
        world.schedule(dueNanos + latenessNanos - world.nowNanos(), arrival);
    }

    private boolean happens(double share) {
        return share > 0 && random.nextDouble() < share;
    }
}
