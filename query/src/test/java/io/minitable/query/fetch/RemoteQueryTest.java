package io.minitable.query.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.MessageLite;
import io.minitable.protocol.Empty;
import io.minitable.protocol.QueryLeases;
import io.minitable.rpc.Method;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.QueryMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class RemoteQueryTest {
    private final BlockingQueue<QueryLeases> renewals = new LinkedBlockingQueue<>();
    private final List<Long> ids = new ArrayList<>();
    private final Liveness.Server server = new Liveness(new SilentServer(), QueryMethods.TABLET_PAGING).of("tablet");

    private final class SilentServer implements Rpc {
        @Override
        public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
                String address, Method<Q, R> method, Q request, Duration timeout) {
            return new CompletableFuture<>();
        }

        @Override
        public <Q extends MessageLite> void send(String address, Method<Q, Empty> method, Q message) {
            if (message instanceof QueryLeases leases) {
                renewals.add(leases);
            }
        }

        @Override
        public <Q extends MessageLite, R extends MessageLite> void serve(
                Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
            throw new UnsupportedOperationException();
        }
    }

    private RemoteQuery start() {
        return new RemoteQuery(server, id -> {
            ids.add(id);
            return new CompletableFuture<>();
        });
    }

    @Test
    @Timeout(60)
    void itsLeaseIsRenewedUntilItIsClosedThoughNobodyWaitsForIt() throws InterruptedException {
        try (RemoteQuery _ = start()) {
            try (RemoteQuery _ = start()) {
                while (renewals.take().getQueryIdsCount() < 2) {
                    // That one left before the second query began.
                }
            }
            renewals.clear();

            assertThat(renewals.take().getQueryIdsList()).containsExactly(ids.getFirst());
        }
    }
}
