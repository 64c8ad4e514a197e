package io.minitable.tablet.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.ExpiryRule;
import io.minitable.protocol.GroupEntry;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.WriteRequest;
import io.minitable.replication.DroppedEntries;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WritesByTableTest {
    @Test
    void aUsersWriteThatFollowsAnExpiryIsFiledUnderItsTable() {
        WriteRequest expiry = WriteRequest.newBuilder()
                .setExpiredBy(ExpiryRule.getDefaultInstance())
                .build();
        WriteRequest user = WriteRequest.newBuilder().setTableId(7).build();
        List<GroupEntry> entries = Stream.of(commandOf(expiry), commandOf(expiry, user))
                .map(command -> GroupEntry.newBuilder()
                        .setCommand(command.toByteString())
                        .build())
                .toList();

        assertThat(DroppedWrites.writesByTable(List.of(new DroppedEntries(1, entries, true)), true))
                .isEqualTo(Map.of(7L, List.of(commandOf(user))));
    }

    private static TabletCommand commandOf(WriteRequest... writes) {
        return TabletCommand.newBuilder().addAllWrites(List.of(writes)).build();
    }
}
