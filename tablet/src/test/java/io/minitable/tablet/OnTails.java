package io.minitable.tablet;

import static io.minitable.tablet.Requests.TABLE;
import static io.minitable.tablet.Requests.mutation;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.core.ValueRange;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.TailsReply;
import io.minitable.protocol.TailsRequest;
import io.minitable.rpc.Messages;
import io.minitable.rpc.TailRows;
import io.minitable.rpc.methods.QueryMethods;
import io.minitable.tablet.VirtualServers.Server;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.BeforeEach;

/** Virtual servers that are asked for the limits of a time, and for the tail of an amount. */
abstract class OnTails {
    static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("id", ColumnType.BIGINT),
                    Column.of("at", ColumnType.TIMESTAMPTZ),
                    Column.of("amount", ColumnType.BIGINT)),
            "id");
    static final int AT = 1;
    static final int AMOUNT = 2;

    final VirtualServers cluster;

    OnTails(Map<String, String> settings) {
        cluster = new VirtualServers(settings);
    }

    @BeforeEach
    void serveTails() {
        cluster.servers.forEach(server -> server.role.serveTails());
    }

    /** Both columns have this number. */
    static Mutation put(long key, long number) {
        return mutation(Mutation.Kind.PUT, key, SCHEMA.encode(List.of(key, Instant.ofEpochSecond(number), number)));
    }

    static ValueRange seconds(long low, long high) {
        return new ValueRange(Instant.ofEpochSecond(low), Instant.ofEpochSecond(high));
    }

    static ValueRange limits(TailsReply reply) {
        return ValueRange.decode(SCHEMA.columns().get(AT), reply.getLimits());
    }

    long write(Mutation mutation) {
        return cluster.write(List.of(mutation)).getFirst();
    }

    TailsReply ask(Server server, int column, long since) {
        return cluster.call(
                server,
                QueryMethods.TAILS,
                TailsRequest.newBuilder()
                        .setTableId(TABLE)
                        .setSchema(Messages.of(SCHEMA))
                        .setColumn(column)
                        .setMaxBytes(column == AMOUNT ? TailRows.MAX_BYTES : 0)
                        .setWantedSince(since)
                        .build());
    }

    TailsReply awaitReply(long since, Predicate<TailsReply> condition) {
        for (int attempt = 0; attempt < 300; attempt++) {
            TailsReply reply = ask(cluster.leader(0), AT, since);
            if (!reply.getIsScanning() && condition.test(reply)) {
                return reply;
            }
            cluster.world.runFor(Duration.ofMillis(200));
        }
        throw new AssertionError("no such reply came");
    }

    static List<Long> timestamps(NavigableMap<Long, List<Long>> history, TailsReply reply) {
        return reply.getRangesCount() == 0
                ? List.of()
                : new ArrayList<>(history.subMap(reply.getSince(), true, reply.getThrough(), true)
                        .keySet());
    }

    static List<Long> sizesAt(long timestamp, TailsReply reply) {
        return reply.getRowsList().stream()
                .filter(row -> TailRows.existsAt(row, timestamp))
                .map(row -> (long) row.getSize())
                .toList();
    }
}
