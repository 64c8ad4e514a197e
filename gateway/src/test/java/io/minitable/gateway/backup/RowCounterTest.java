package io.minitable.gateway.backup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.protobuf.MessageLite;
import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.Empty;
import io.minitable.protocol.LocateResponse;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.ScanRequest;
import io.minitable.protocol.ScanResponse;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletRoute;
import io.minitable.query.execute.QueryRunner;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Method;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.net.ProcessEnvironment;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A restore's count of a table whose query fails. */
class RowCounterTest {
    private static final long TABLE = 1;
    private static final long ROWS = 25_000;

    private final Cancellation cancellation = new Cancellation();

    @AutoClose
    private final ProcessEnvironment process = ProcessEnvironment.startClient(Optional.empty());

    /** Has the keys from 1 to {@link #ROWS}, behind an empty page. */
    private static final class Server implements Rpc {
        @Override
        @SuppressWarnings("unchecked")
        public <Q extends MessageLite, R extends MessageLite> CompletableFuture<R> call(
                String address, Method<Q, R> method, Q request, Duration timeout) {
            MessageLite response = request instanceof ScanRequest scan
                    ? page(scan)
                    : LocateResponse.newBuilder()
                            .addRoutes(TabletRoute.newBuilder()
                                    .setTableId(TABLE)
                                    .setTabletId(1)
                                    .setKeys(Messages.of(KeyRange.ALL))
                                    .addReplicas(NodeRef.newBuilder().setId(1).setAddress("server:1"))
                                    .setLeaderId(1))
                            .build();
            return CompletableFuture.completedFuture((R) response);
        }

        private static ScanResponse page(ScanRequest request) {
            ScanResponse.Builder page = ScanResponse.newBuilder();
            if (request.getKeys().getStart().isEmpty()) {
                return page.setResumeKey(Key.of(1L).toByteString()).build();
            }
            List<Key> rest = LongStream.rangeClosed(1, ROWS)
                    .mapToObj(Key::of)
                    .filter(Messages.range(request.getKeys())::contains)
                    .toList();
            rest.stream()
                    .limit(request.getMaxRows())
                    .forEach(key -> page.addRowsBuilder().setKey(key.toByteString()));
            if (rest.size() > page.getRowsCount()) {
                page.setResumeKey(rest.get(page.getRowsCount()).toByteString());
            }
            return page.build();
        }

        @Override
        public <Q extends MessageLite> void send(String address, Method<Q, Empty> method, Q message) {}

        @Override
        public <Q extends MessageLite, R extends MessageLite> void serve(
                Method<Q, R> method, Function<Q, CompletableFuture<R>> handler) {
            throw new UnsupportedOperationException();
        }
    }

    @Test
    void itsRowsAreCountedByPages() {
        assertThat(count()).isEqualTo(ROWS);
    }

    @Test
    void butNotForARestoreThatIsCancelled() {
        cancellation.cancel(SqlState.QUERY_CANCELED.error("the job was cancelled"));

        assertThatThrownBy(this::count).hasMessage("the job was cancelled");
    }

    private long count() {
        var server = new Server();
        Environment environment = Reflection.newProxy(
                Environment.class,
                (_, method, arguments) -> method.getName().equals("rpc") ? server : method.invoke(process, arguments));
        QueryRunner failing = Reflection.newProxy(QueryRunner.class, (_, _, _) -> {
            throw SqlState.LIMIT_EXCEEDED.error("the query is over a limit");
        });
        var table = TableDescriptor.newBuilder()
                .setId(TABLE)
                .setName("t")
                .setSchema(Messages.of(TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id")));
        var catalog = new Catalog(CatalogState.newBuilder().addTables(table).build());

        try (MinitableClient client =
                MinitableClient.on(environment, List.of("controller:1"), ClientOptions.DEFAULTS)) {
            return new RowCounter(failing, client).count(catalog.requireTable("t"), cancellation);
        }
    }
}
