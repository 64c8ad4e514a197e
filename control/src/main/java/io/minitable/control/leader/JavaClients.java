package io.minitable.control.leader;

import io.minitable.control.state.ControlState;
import io.minitable.protocol.AttendRequest;
import io.minitable.protocol.AttendResponse;
import io.minitable.protocol.ControlCommand;
import io.minitable.protocol.JavaClient;
import io.minitable.rpc.Futures;
import io.minitable.rpc.cluster.Catalog;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Knows which Java clients may run, since a force must not leave one with the old replicas. A client is listed before it has a
 * route, and until it closes or an operator says that it has stopped. No silence is long enough, since it may only be paused.
 */
final class JavaClients {
    /** What {@code drain_node} takes as word that all the silent ones have stopped. */
    static final String NAME = "java clients";

    private static final Duration SILENCE = Duration.ofSeconds(3);
    private static final Duration LONG_SILENCE = Duration.ofMinutes(1);
    private static final Duration BETWEEN_REVIEWS = Duration.ofSeconds(10);

    private static final int MAX_LISTED = 4_096;
    private static final int MAX_NAMED = 10;

    /** Stands for the long silent ones that are too many to be named, so that they leave room in the list. Clients' own ids are odd. */
    private static final JavaClient EARLIER_CLIENTS = JavaClient.newBuilder()
            .setId(2)
            .setName("others that fell silent earlier")
            .build();

    private record Heard(long nanos, long catalogVersion, List<Long> shunnedTabletIds) {}

    private final Term term;
    private final NodeTracker nodes;
    private final Shunning shunning;
    private final Map<Long, Heard> heardById = new HashMap<>();
    private final Deadline nextReview = new Deadline();

    JavaClients(Term term, NodeTracker nodes, Shunning shunning) {
        this.term = term;
        this.nodes = nodes;
        this.shunning = shunning;
    }

    CompletableFuture<AttendResponse> attend(AttendRequest request) {
        Catalog catalog = term.state().catalog();
        AttendResponse.Builder response = AttendResponse.newBuilder().setCatalogVersion(catalog.version());
        if (request.getCatalogVersion() != catalog.version()) {
            catalog.state()
                    .getTablesList()
                    .forEach(table -> response.addAllAbandonedTabletIds(table.getAbandonedTabletIdsList()));
        }
        response.setClusterVersion(catalog.clusterVersion().number());
        response.addAllShunnedTabletIds(shunning.tabletIds());
        return record(request).thenApply(_ -> response.build());
    }

    private CompletableFuture<?> record(AttendRequest request) {
        JavaClient client = request.getClient();
        if (request.getLeaves()) {
            return forget(List.of(client));
        }
        if (term.state().javaClients().size() >= MAX_LISTED && !isListed(client)) {
            return list(ControlState.UNKNOWN_CLIENTS);
        }
        heardById.put(
                client.getId(),
                new Heard(term.nowNanos(), request.getCatalogVersion(), request.getShunnedTabletIdsList()));
        return list(client);
    }

    private CompletableFuture<?> list(JavaClient client) {
        return isListed(client)
                ? Futures.done()
                : term.log().propose(ControlCommand.newBuilder().setListClient(client));
    }

    private boolean isListed(JavaClient client) {
        return term.state().javaClients().stream().anyMatch(listed -> listed.getId() == client.getId());
    }

    List<JavaClient> silent() {
        return silentFor(SILENCE);
    }

    /** Those that have yet to act on this version of the catalog. */
    List<JavaClient> unawareOf(long catalogVersion) {
        return listedUnless(heard -> heard.catalogVersion >= catalogVersion);
    }

    /** Whether one of those is in reach, or has had no time to find this leader. */
    boolean isAnyUnawareOf(long catalogVersion) {
        List<JavaClient> unaware = unawareOf(catalogVersion);
        return nodes.listeningFor().compareTo(SILENCE) <= 0
                ? !unaware.isEmpty()
                : !Set.copyOf(silent()).containsAll(unaware);
    }

    /** Whether each keeps off the tablets, or is silent. */
    boolean shun(Set<Long> tabletIds) {
        return heardById.values().stream()
                .allMatch(heard -> term.nowNanos() - heard.nanos > SILENCE.toNanos()
                        || heard.shunnedTabletIds.containsAll(tabletIds));
    }

    CompletableFuture<Operation> forgetSilent() {
        if (nodes.listeningFor().compareTo(SILENCE) <= 0) {
            throw term.tryAgain();
        }
        return forget(silent()).thenApply(_ -> Operation::done);
    }

    void review() {
        if (nodes.listeningFor().compareTo(LONG_SILENCE) > 0 && nextReview.tryRenew(term.nowNanos(), BETWEEN_REVIEWS)) {
            List<JavaClient> surplus = silentFor(LONG_SILENCE).reversed().stream()
                    .filter(client -> !client.equals(ControlState.UNKNOWN_CLIENTS) && !client.equals(EARLIER_CLIENTS))
                    .skip(MAX_NAMED / 2)
                    .toList();
            if (!surplus.isEmpty()) {
                var _ = list(EARLIER_CLIENTS).thenCompose(_ -> forget(surplus));
            }
        }
    }

    private List<JavaClient> silentFor(Duration time) {
        return listedUnless(heard -> term.nowNanos() - heard.nanos <= time.toNanos());
    }

    /** One that this leader has not heard counts too. */
    private List<JavaClient> listedUnless(Predicate<Heard> isWell) {
        return term.state().javaClients().stream()
                .filter(client -> Optional.ofNullable(heardById.get(client.getId()))
                        .filter(isWell)
                        .isEmpty())
                .toList();
    }

    private CompletableFuture<?> forget(List<JavaClient> clients) {
        List<Long> ids = clients.stream().map(JavaClient::getId).toList();
        ids.forEach(heardById::remove);
        return term.log()
                .propose(ControlCommand.newBuilder()
                        .setForgetClients(ControlCommand.ClientIds.newBuilder().addAllIds(ids)));
    }

    static String names(List<JavaClient> clients) {
        return clients.stream()
                .map(JavaClient::getName)
                .distinct()
                .limit(MAX_NAMED)
                .collect(Collectors.joining(", "));
    }
}
