package io.minitable.tablet.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.protocol.QueryLeases;
import io.minitable.protocol.QueryPage;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.scheduling.PageSource;
import io.minitable.scheduling.QueryHost;
import io.minitable.scheduling.QuerySession;
import io.minitable.simulation.VirtualProcess;
import io.minitable.simulation.World;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A server with room for two results that are partly read, and gateways that each leave one there. */
class ForsakenQueriesTest {
    private final World world = new World(1);
    private final VirtualProcess server = world.start("tablet", new Settings(Map.of("tablet.max_cursors", "2")));
    private final QueryHost<QuerySession> host =
            new QueryHost<>(server, "tablet", QueryMethods.TABLET_PAGING, 2, IdleSession::new);
    private final Set<Long> held = new HashSet<>();

    private static final class IdleSession implements QuerySession {
        @Override
        public void cancel(MinitableException reason) {}

        @Override
        public void close() {}
    }

    private QueryPage startEndless(long queryId) {
        held.add(queryId);
        return world.await(host.start(queryId, 0, () -> CompletableFuture.completedFuture(endless(queryId))));
    }

    private PageSource<QuerySession> endless(long queryId) {
        return new PageSource<>() {
            @Override
            public QueryPage next(QuerySession session) {
                return QueryPage.newBuilder().setMore(true).build();
            }

            @Override
            public void close() {
                held.remove(queryId);
            }
        };
    }

    private VirtualProcess gatewayWith(long queryId) {
        var _ = startEndless(queryId);
        VirtualProcess gateway = world.start("gateway-" + queryId, Settings.defaults());
        QueryLeases leases = QueryLeases.newBuilder().addQueryIds(queryId).build();
        gateway.every(
                QueryMethods.RENEWAL_INTERVAL,
                () -> gateway.rpc().send("tablet", QueryMethods.TABLET_PAGING.renew(), leases));
        return gateway;
    }

    @Test
    void aResultDiesWithItsGatewayAndMakesRoomForOthers() {
        VirtualProcess killed = gatewayWith(1);
        var _ = gatewayWith(2);
        world.runFor(Duration.ofMinutes(1));
        assertThatThrownBy(() -> startEndless(3)).hasMessageContaining("too many open results");

        killed.crash();
        world.runFor(Duration.ofSeconds(11));

        assertThat(held).containsExactly(2L);
        assertThat(startEndless(4).getMore()).isTrue();
    }

    @Test
    void theLimitsOfCursorsAreLive() {
        var _ = server.settings().alter(Map.of("tablet.max_cursors", "1", "tablet.cursor_idle_limit", "30s"));
        var _ = gatewayWith(1);
        assertThatThrownBy(() -> startEndless(2)).hasMessageContaining("too many open results");

        world.runFor(Duration.ofSeconds(29));
        assertThat(held).containsExactly(1L);
        world.runFor(Duration.ofSeconds(2));
        assertThat(held).isEmpty();
    }

    @Test
    void theLimitsOfQueriesAreLive() {
        var _ = server.settings().alter(Map.of("tablet.max_queries", "1", "tablet.query_time_limit", "2s"));
        CompletableFuture<PageSource<QuerySession>> admission = new CompletableFuture<>();
        CompletableFuture<QueryPage> slow = host.start(1, 0, () -> admission);
        assertThatThrownBy(() -> startEndless(2)).hasMessageContaining("too many open queries");

        world.runFor(Duration.ofSeconds(3));
        admission.complete(endless(1));
        assertThatThrownBy(() -> world.await(slow)).hasMessageContaining("statement timeout");
    }

    @Test
    void aPauseOfTheServerEndsNoLease() {
        var _ = gatewayWith(1);

        server.pause();
        world.runFor(Duration.ofMinutes(1));
        server.resume();
        world.runFor(Duration.ofSeconds(5));

        assertThat(held).containsExactly(1L);
    }
}
