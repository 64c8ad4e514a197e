package io.minitable.control.leader;

import com.google.protobuf.MessageLite;
import io.micrometer.core.instrument.Counter;
import io.minitable.control.placement.Server;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.protocol.InspectReplicaRequest;
import io.minitable.protocol.InspectReplicaResponse;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.NodeRole;
import io.minitable.protocol.TabletAdminResponse;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletReplicaReport;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Method;
import io.minitable.rpc.history.Parting;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Sends commands to tablet servers. A failure is only counted, since the command is repeated if it is still needed. */
final class TabletCommands {
    static final Duration REPEAT_INTERVAL = Duration.ofSeconds(1);

    private static final Logger LOG = LoggerFactory.getLogger(TabletCommands.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Term term;

    /** A replica that has data, as its node described it just now. */
    record Found(NodeRef node, InspectReplicaResponse replica) {
        TabletDescriptor tablet() {
            return replica.getTablet();
        }

        KeyRange keys() {
            return Messages.range(tablet().getKeys());
        }

        List<Parting> partingsFrom(Found other) {
            return Parting.of(keys(), replica.getLineage(), other.keys(), other.replica.getLineage());
        }
    }

    TabletCommands(Term term) {
        this.term = term;
    }

    /** Asks about each such replica on a server that is up. All have to answer, or the caller is to try again. */
    CompletableFuture<List<Found>> inspect(
            NodeTracker nodes, TabletTracker tablets, Predicate<TabletReplicaReport> wanted) {
        List<CompletableFuture<Found>> answers = new ArrayList<>();
        for (Server server : nodes.servers(NodeRole.TABLET)) {
            if (server.up() && !tablets.hasReported(server.id())) {
                throw term.tryAgain();
            }
        }
        for (TabletTracker.Inventory inventory : tablets.inventories()) {
            for (TabletReplicaReport replica : inventory.replicas().values()) {
                if (wanted.test(replica) && nodes.isUp(inventory.node().getId())) {
                    InspectReplicaRequest request = InspectReplicaRequest.newBuilder()
                            .setTabletId(replica.getTabletId())
                            .build();
                    answers.add(ask(inventory.node(), TabletAdminMethods.INSPECT, request)
                            .thenApply(answer -> new Found(inventory.node(), answer.orElseThrow(term::tryAgain))));
                }
            }
        }
        return Futures.all(answers)
                .thenApply(all -> all.stream()
                        .filter(found -> found.replica().getHasData())
                        .toList());
    }

    /** Empty if the node does not answer, or has no data of the tablet. */
    CompletableFuture<Optional<InspectReplicaResponse>> inspect(NodeRef node, long tabletId) {
        return ask(
                        node,
                        TabletAdminMethods.INSPECT,
                        InspectReplicaRequest.newBuilder().setTabletId(tabletId).build())
                .thenApply(answer -> answer.filter(InspectReplicaResponse::getHasData));
    }

    /** Completes with the descriptor in the answer; empty if there is none, or no answer. */
    <Q extends MessageLite> CompletableFuture<Optional<TabletDescriptor>> send(
            NodeRef node, Method<Q, TabletAdminResponse> method, Q request) {
        return ask(node, method, request)
                .thenApply(
                        answer -> answer.filter(TabletAdminResponse::hasTablet).map(TabletAdminResponse::getTablet));
    }

    <Q extends MessageLite, R extends MessageLite> CompletableFuture<Optional<R>> ask(
            NodeRef node, Method<Q, R> method, Q request) {
        return term.environment()
                .rpc()
                .call(node.getAddress(), method, request, TIMEOUT)
                .handle((answer, failure) -> {
                    String outcome = failure == null ? "answered" : "failed";
                    Counter.builder("minitable.control.commands")
                            .description("Commands sent to tablet servers")
                            .tags("method", method.name(), "outcome", outcome)
                            .register(term.environment().meters())
                            .increment();
                    if (failure != null) {
                        LOG.debug(
                                "{} at {}: {}",
                                method.name(),
                                node.getName(),
                                MinitableException.from(failure).getMessage());
                    }
                    return Optional.ofNullable(answer);
                });
    }
}
