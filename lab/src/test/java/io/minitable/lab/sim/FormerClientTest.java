package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.dynatrace.hash4j.hashing.HashStream64;
import com.dynatrace.hash4j.hashing.Hashing;
import io.minitable.core.Column;
import io.minitable.core.Key;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.ColumnsMark;
import io.minitable.protocol.DescribeTableRequest;
import io.minitable.protocol.GetRequest;
import io.minitable.protocol.GetResponse;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A Java client of the last release may stay after the upgrade is finished. */
class FormerClientTest {
    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final long KEY = 1;

    private final SampleScene scene = new SampleScene(1, Map.of(), "100%");

    @Test
    void itReadsAnAlteredTableWithAnUnsampledColumn() {
        Catalog.Table table = scene.table();
        Column value = table.schema().columns().get(1).withUnsampled(true);
        scene.world.await(
                scene.cluster.control().alterTable(table, table.schema().withColumn(1, value), List.of()));
        SimulatedNode caller = scene.cluster.operator();

        TableDescriptor opened = scene.world
                .await(new ControllerChannel(caller.process(), caller.agent())
                        .call(
                                RoutingMethods.DESCRIBE_TABLE,
                                DescribeTableRequest.newBuilder()
                                        .setName(SampleScene.TABLE)
                                        .build(),
                                TIMEOUT))
                .getTable();
        GetRequest get = GetRequest.newBuilder()
                .setTableId(opened.getId())
                .setTabletId(scene.tablet(KEY).getRoute().getTabletId())
                .addKeys(Key.of(KEY).toByteString())
                .setColumnsMark(formerMark(opened))
                .build();
        GetResponse found = scene.world.await(
                caller.process().rpc().call(scene.leader(KEY).name(), TabletMethods.GET, get, TIMEOUT));

        assertThat(found.getRowsList()).hasSize(1);
    }

    /** It hashes the fields that it does not know too. They are the last of a column, so their bytes are the same. */
    private static ColumnsMark formerMark(TableDescriptor table) {
        HashStream64 stream = Hashing.xxh3_64().hashStream();
        for (ColumnDescriptor column : table.getSchema().getColumnsList()) {
            stream.putByteArray(column.toBuilder()
                    .setName(column.getFirstName().isEmpty() ? column.getName() : column.getFirstName())
                    .clearFirstName()
                    .clearDefaultSql()
                    .clearDropped()
                    .clearNotNull()
                    .clearUnsampled()
                    .build()
                    .toByteArray());
        }
        return ColumnsMark.newBuilder()
                .setCount(table.getSchema().getColumnsCount())
                .setHash(stream.getAsLong())
                .setAlteredVersion(table.getAlteredVersion())
                .build();
    }
}
