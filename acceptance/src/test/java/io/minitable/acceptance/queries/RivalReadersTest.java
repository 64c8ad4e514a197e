package io.minitable.acceptance.queries;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;

class RivalReadersTest {
    @Test
    void readersThatEachFillAServerWithPinsTakeTurns() throws Exception {
        try (TestCluster cluster = TestCluster.start(3, 1, Map.of("tablet.max_pins", "1"));
                var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            cluster.execute("CREATE TABLE t (id int PRIMARY KEY) WITH (tablet_splits = '{1,2,3,4,5}')");
            cluster.execute("INSERT INTO t SELECT generate_series(0, 5)");
            Callable<String> count = () -> cluster.value("SELECT count(*) FROM t");

            for (int round = 0; round < 10; round++) {
                for (Future<String> answer : threads.invokeAll(Collections.nCopies(3, count))) {
                    assertThat(answer.get()).isEqualTo("6");
                }
            }
        }
    }
}
