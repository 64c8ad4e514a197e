package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.minitable.acceptance.TestCluster;
import io.minitable.testing.KnownBug;
import java.sql.SQLException;
import org.junit.jupiter.api.Test;

/** Sums whose large terms cancel, which a gateway works out in a second run. */
class CancellingSumsTest {
    private final TestCluster cluster = TestCluster.shared();

    @Test
    @KnownBug(value = "a sum that cancels keeps its doubles where it has no recipe", failsWith = "a sum of elements")
    void elementsThatCancelKeepTheirDigits() throws SQLException {
        assertThat(Double.parseDouble(
                        cluster.value("SELECT sum(x) FROM unnest(ARRAY[(1e18 + 1) / 2.0, -1e18 / 2.0]) x")))
                .as("a sum of elements")
                .isEqualTo(0.5);
    }

    @Test
    @KnownBug(value = "a sum that cancels has every column worked out exactly", failsWith = "Could not convert")
    void aSumThatCancelsLeavesOtherColumnsAlone() {
        String sql = "SELECT sum((i + 1e18) / 2.0 * (1 - i % 2 * 2)), sum(exp(i * 5.0)) FROM generate_series(0, 19) i";

        assertThat(catchThrowable(() -> cluster.value(sql))).isNull();
    }
}
