package io.minitable.tablet.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.protocol.ClientRecord;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ClientTableTest {
    @Test
    void itAgreesWithAMapThroughGrowthAndShrinking() {
        var random = new Random(1);
        var table = new ClientTable();
        Map<Long, ClientRecord> twin = new HashMap<>();
        for (int step = 0; step < 20_000; step++) {
            long id = random.nextLong(-100, 100);
            if (random.nextInt(10) < (step / 2_000 % 2 == 0 ? 9 : 0)) {
                twin.put(
                        id,
                        ClientRecord.newBuilder()
                                .setClientId(id)
                                .setUsedAt(1 + step / 8)
                                .build());
                table.put(twin.get(id));
            } else if (twin.remove(id) != null) {
                table.remove(id);
            }

            long time = random.nextLong(2 + step / 8);
            assertThat(table.hasOneUsedBefore(time))
                    .isEqualTo(twin.values().stream().anyMatch(record -> record.getUsedAt() < time));
            assertThat(table.size()).isEqualTo(twin.size());
            assertThat(table.ids().boxed().collect(Collectors.toMap(each -> each, table::get)))
                    .isEqualTo(twin);
            twin.values().stream()
                    .min(Comparator.comparingLong(ClientRecord::getUsedAt).thenComparingLong(ClientRecord::getClientId))
                    .ifPresent(oldest -> assertThat(table.leastRecentlyUsed()).isEqualTo(oldest));
        }
    }
}
