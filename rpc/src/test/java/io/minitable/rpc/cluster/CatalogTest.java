package io.minitable.rpc.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.Messages;
import java.util.List;
import org.junit.jupiter.api.Test;

class CatalogTest {
    private static TableDescriptor.Builder table(long id, String column) {
        var schema = new TableSchema(List.of(new Column(column, ColumnType.TEXT, true, null)), List.of(0));
        return TableDescriptor.newBuilder().setId(id).setName("table" + id).setSchema(Messages.of(schema));
    }

    @Test
    void aLaterVersionSharesAllThatHasNotChanged() throws InvalidProtocolBufferException {
        CatalogState.Builder state = CatalogState.newBuilder()
                .addTables(table(1, "url"))
                .addTables(table(2, "url"))
                .addTables(table(3, "url"))
                .addViews(ViewDescriptor.newBuilder().setName("hosts"));
        var first = new Catalog(state.build());
        state.setTables(1, table(2, "url").addSampleRates("1%")).setTables(2, table(3, "renamed"));
        CatalogState received = CatalogState.parseFrom(state.build().toByteString());

        Catalog second = first.followedBy(received);

        assertThat(second.state()).isEqualTo(received);
        assertThat(second.state().getTables(0)).isSameAs(first.state().getTables(0));
        assertThat(second.state().getViews(0)).isSameAs(first.state().getViews(0));
        assertThat(second.requireTable("table2").schema())
                .isSameAs(first.requireTable("table2").schema());
        assertThat(second.requireTable("table2").sampleRates()).hasSize(1);
        assertThat(second.requireTable("table3").schema().hasColumn("renamed")).isTrue();
    }
}
