package io.minitable.gateway.statement;

import com.google.common.collect.EvictingQueue;
import com.google.protobuf.TextFormat;
import io.minitable.core.LiveSettings;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.gateway.peers.Gateways;
import io.minitable.protocol.Empty;
import io.minitable.protocol.SessionListing;
import io.minitable.protocol.SlowStatement;
import io.minitable.protocol.SlowStatementList;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Environment;
import io.minitable.rpc.methods.GatewayMethods;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs the statements that took long, and keeps the latest for {@code minitable.slow_statements}. */
public final class SlowStatements {
    private static final Logger LOG = LoggerFactory.getLogger(SlowStatements.class);
    private static final int KEPT = 500;

    private final OpenSessions sessions;
    private final Gateways gateways;
    private final Settings settings;
    private final Queue<SlowStatement> latest = EvictingQueue.create(KEPT);

    public SlowStatements(Environment environment, OpenSessions sessions, Gateways gateways) {
        this.sessions = sessions;
        this.gateways = gateways;
        this.settings = environment.settings();
        environment.rpc().serve(GatewayMethods.LIST_SLOW_STATEMENTS, _ -> CompletableFuture.completedFuture(list()));
    }

    /** Notes that the session's present statement has ended, with this error if any. */
    public void ended(SessionState session, long tookNanos, @Nullable SqlState error) {
        if (tookNanos < settings.get(LiveSettings.SLOW_STATEMENT).toNanos()) {
            return;
        }
        SessionListing listing = sessions.listing(session);
        keep(SlowStatement.newBuilder()
                .setSession(listing)
                .setDurationMicros(TimeUnit.NANOSECONDS.toMicros(tookNanos))
                .setSqlstate(error == null ? "" : error.code())
                .build());
        LOG.warn(
                "Slow statement: ms={} sqlstate={} pid={} user=\"{}\" database=\"{}\" query=\"{}\"",
                TimeUnit.NANOSECONDS.toMillis(tookNanos),
                error == null ? "00000" : error.code(),
                listing.getProcessId(),
                TextFormat.escapeBytes(listing.getUserBytes()),
                listing.getDatabase(),
                TextFormat.escapeBytes(listing.getQueryBytes()));
    }

    /** Those of all gateways. */
    public List<SlowStatement> everywhere(SessionState asker, Cancellation cancellation) {
        return asker
                .replies(cancellation.await(
                        gateways.askAll(GatewayMethods.LIST_SLOW_STATEMENTS, Empty.getDefaultInstance())))
                .stream()
                .flatMap(reply -> reply.getStatementsList().stream())
                .toList();
    }

    private synchronized void keep(SlowStatement statement) {
        latest.add(statement);
    }

    private synchronized SlowStatementList list() {
        return SlowStatementList.newBuilder()
                .addAllStatements(latest.stream()
                        .map(slow -> slow.toBuilder()
                                .setSession(sessions.forPeers(slow.getSession()))
                                .build())
                        .toList())
                .build();
    }
}
