package io.minitable.rpc.net;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;

/**
 * Spreads one lane's peers over threads, once there are many. With hundreds of peers nearly every call is a packet of its own, and
 * one thread would fall behind with the system calls and the encryption. Any thread may call.
 */
final class Dialers {
    /** Up to here, a hand-over to another thread costs more than it saves. */
    static final int PEERS_ON_FIRST = 32;

    private static final int MAX_OTHERS = 3;

    private final Supplier<Dialer> onNewThread;
    private final Dialer first;
    private final List<Dialer> all = new CopyOnWriteArrayList<>();
    private final Set<String> firstPeers = ConcurrentHashMap.newKeySet();

    Dialers(Dialer first, Supplier<Dialer> onNewThread) {
        this.first = first;
        this.onNewThread = onNewThread;
        all.add(first);
    }

    /** Always the same for one address. */
    Dialer of(String address) {
        boolean isSpread = all.size() > MAX_OTHERS;
        if (firstPeers.contains(address)) {
            return first;
        }
        return isSpread ? otherFor(address) : assign(address);
    }

    /**
     * Whether the peer may have a second connection. With hundreds of peers each is used so seldom that none of its packets is shared, and
     * twice as many made a client whose packets were scarce ten times as slow.
     */
    boolean mayBypass(String address) {
        return firstPeers.contains(address);
    }

    private synchronized Dialer assign(String address) {
        if (firstPeers.size() < PEERS_ON_FIRST || firstPeers.contains(address)) {
            firstPeers.add(address);
            return first;
        }
        while (all.size() <= MAX_OTHERS) {
            all.add(onNewThread.get());
        }
        return otherFor(address);
    }

    private Dialer otherFor(String address) {
        return all.get(1 + Math.floorMod(address.hashCode(), MAX_OTHERS));
    }

    List<Dialer> all() {
        return all;
    }
}
