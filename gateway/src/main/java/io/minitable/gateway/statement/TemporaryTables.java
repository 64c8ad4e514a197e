package io.minitable.gateway.statement;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.minitable.control.ControlClient;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.DropViews;
import io.minitable.protocol.NodeListing;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Loop;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.TemporaryName;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The temporary tables and views of a gateway's sessions. Each is an ordinary one under a {@link TemporaryName}, which only its session can spell.
 *
 * <p>No session drops its own when it ends, since that could fail. Instead every gateway keeps dropping those that are nobody's: its own
 * whose session it no longer has, and those of gateways that the controllers have long missed.
 */
public final class TemporaryTables {
    private static final Duration SWEEP_PERIOD = Duration.ofSeconds(2);

    /** A gateway that was only paused keeps its sessions, and so for a while their tables. */
    private static final int SWEEPS_OF_GRACE = 10;

    private final long gatewayId;
    private final Cluster cluster;
    private final ControlClient controllers;
    private final Loop loop;
    private final SecureRandom random = new SecureRandom();
    private final Set<Long> openSessions = ConcurrentHashMap.newKeySet();

    // On the loop.
    private final Multiset<Long> sweepsMissed = HashMultiset.create();
    private boolean isSweeping;

    public TemporaryTables(Environment environment, Cluster cluster) {
        this.gatewayId = environment.self().getId();
        this.cluster = cluster;
        this.controllers = new ControlClient(environment, cluster);
        this.loop = environment.loop();
        loop.every(SWEEP_PERIOD, this::sweep);
    }

    private void sweep() {
        List<TemporaryName> all = cluster.catalog()
                .relationNames()
                .flatMap(name -> TemporaryName.parse(name).stream())
                .toList();
        if (all.isEmpty() || isSweeping) {
            return;
        }
        isSweeping = true;
        var _ = controllers
                .listNodes()
                .thenCompose(nodes -> Futures.all(abandoned(all, nodes)
                        .map(relation -> drop(relation.toString()))
                        .toList()))
                .whenComplete((_, _) -> loop.execute(() -> isSweeping = false));
    }

    /** A table that a view still reads goes at the next sweep. */
    private CompletableFuture<String> drop(String name) {
        return cluster.catalog().views().named(name).isPresent()
                ? controllers.change(CatalogChange.newBuilder()
                        .setDropViews(DropViews.newBuilder().addNames(name).setCascade(true)))
                : controllers.dropTable(name);
    }

    private Stream<TemporaryName> abandoned(List<TemporaryName> tables, List<NodeListing> nodes) {
        Set<Long> missing =
                tables.stream().map(TemporaryName::gatewayId).collect(Collectors.toCollection(HashSet::new));
        nodes.stream()
                .filter(node -> !node.getState().matches("down|gone"))
                .forEach(node -> missing.remove(node.getNode().getNode().getId()));
        sweepsMissed.retainAll(missing);
        sweepsMissed.addAll(missing);
        return tables.stream()
                .filter(table -> table.gatewayId() == gatewayId
                        ? !openSessions.contains(table.session())
                        : sweepsMissed.count(table.gatewayId()) > SWEEPS_OF_GRACE);
    }

    /** One session's tables. Only its thread uses it. */
    public final class OfSession {
        /** A name stays here if its table is lost, and so never comes to mean the lasting table that it hid. */
        private final Set<String> names = new HashSet<>();

        private final IntConsumer roomCheck;
        private long session = random.nextLong();
        private long version;

        /** The check fails unless it may have so many. */
        public OfSession(IntConsumer roomCheck) {
            this.roomCheck = roomCheck;
        }

        /** Differs whenever a name may have come to mean another table. The catalog shows that only later, or never. */
        public long version() {
            return version;
        }

        public boolean isEmpty() {
            return names.isEmpty();
        }

        public boolean has(String name) {
            return names.contains(name);
        }

        /** What the catalog calls, or would call, the session's table of this name. */
        public String inCatalog(String name) {
            return new TemporaryName(gatewayId, session, name).toString();
        }

        /** What the session calls a table of the catalog, if that is one of its own. */
        public Optional<String> nameOf(String inCatalog) {
            return TemporaryName.parse(inCatalog)
                    .filter(table -> table.gatewayId() == gatewayId && table.session() == session)
                    .map(TemporaryName::name);
        }

        /** Fails if the user would have too many tables. The map says for some names of the catalog whether they will have one. */
        public void requireRoomFor(Map<String, Boolean> inCatalog) {
            if (!ownNames(inCatalog, true).isEmpty()) {
                roomCheck.accept(countAfter(inCatalog));
            }
        }

        int countAfter(Map<String, Boolean> inCatalog) {
            Set<String> after = new HashSet<>(names);
            after.addAll(ownNames(inCatalog, true));
            after.removeAll(ownNames(inCatalog, false));
            return after.size();
        }

        private Set<String> ownNames(Map<String, Boolean> inCatalog, boolean haveTables) {
            return inCatalog.entrySet().stream()
                    .filter(name -> name.getValue() == haveTables)
                    .flatMap(name -> nameOf(name.getKey()).stream())
                    .collect(Collectors.toSet());
        }

        /** Runs a command that makes a table of this name in the catalog, which may be one of the session's. */
        public void add(String inCatalog, Runnable command) {
            change(Map.of(inCatalog, true), command);
        }

        /** The same for one that gives some names to tables and takes others away, as in {@link #requireRoomFor}. */
        public void change(Map<String, Boolean> inCatalog, Runnable command) {
            Set<String> gained = ownNames(inCatalog, true);
            Set<String> lost = ownNames(inCatalog, false);
            if (!gained.isEmpty() || !lost.isEmpty()) {
                requireRoomFor(inCatalog);
                openSessions.add(session);
                version++;
            }
            try {
                command.run();
            } catch (MinitableException failure) {
                if (failure.is(SqlState.OUTCOME_UNKNOWN)) {
                    names.addAll(gained);
                }
                throw failure;
            }
            names.addAll(gained);
            names.removeAll(lost);
        }

        /** As {@link #inCatalog}, for a table that no statement will name. It is kept until {@link #discard}. */
        public String reserve(String name) {
            openSessions.add(session);
            return inCatalog(name);
        }

        /** Notes that no table of the catalog has this name any more. */
        public void remove(String inCatalog) {
            nameOf(inCatalog).ifPresent(names::remove);
            version++;
        }

        /** Gives them all up. */
        public void discard() {
            names.clear();
            version++;
            if (openSessions.remove(session)) {
                session = random.nextLong();
                loop.execute(TemporaryTables.this::sweep);
            }
        }
    }
}
