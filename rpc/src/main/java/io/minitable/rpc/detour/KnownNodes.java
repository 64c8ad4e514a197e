package io.minitable.rpc.detour;

import io.minitable.protocol.Roster;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Says who may relay to whom. A <em>server</em>, which is a node with any role but controller, relays to every node. A node that is
 * only a controller relays only to its like, so it never carries rows, which would hold up every watermark. Any thread may call.
 */
final class KnownNodes {
    private final Set<String> controllers = ConcurrentHashMap.newKeySet();
    private volatile List<String> serversInOrder = List.of();
    private volatile Set<String> servers = Set.of();
    private volatile List<String> presentControllers = List.of();
    private volatile List<String> spares = List.of();
    private volatile boolean selfIsServer = true;
    private volatile boolean selfIsNode;

    void addControllers(Collection<String> addresses) {
        controllers.addAll(addresses);
    }

    void adopt(Roster roster, boolean isServer) {
        selfIsNode = true;
        selfIsServer = isServer;
        takeControllers(roster);
        serversInOrder = roster.getServersList();
        servers = Set.copyOf(serversInOrder);
    }

    void introduce(Roster some) {
        spares = some.getServersList();
        if (!selfIsNode) {
            takeControllers(some);
        }
    }

    private void takeControllers(Roster roster) {
        addControllers(roster.getControllersList());
        presentControllers = roster.getControllersList();
    }

    /** A few servers that hold no tablets. Only a process that has asked for routes knows any. */
    List<String> spares() {
        return spares;
    }

    List<String> presentControllers() {
        return presentControllers;
    }

    List<String> servers() {
        return serversInOrder;
    }

    /** Whether this process passes calls on to the address. If any address would do, a cluster without TLS were an open proxy. */
    boolean relaysTo(String target, boolean callsItItself) {
        return selfIsServer
                ? callsItItself || servers.contains(target) || controllers.contains(target)
                : isOnlyController(target);
    }

    boolean wouldRelay(String relay, String target) {
        return !relay.equals(target) && (!isOnlyController(relay) || isOnlyController(target));
    }

    private boolean isOnlyController(String address) {
        return controllers.contains(address) && !servers.contains(address);
    }
}
