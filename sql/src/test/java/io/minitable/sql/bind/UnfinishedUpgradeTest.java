package io.minitable.sql.bind;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.minitable.core.ClusterVersion;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.sql.parse.Parser;
import io.minitable.testing.KnownBug;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A view is stored as text, which a gateway of 0.4 must be able to bind until the upgrade is finished. */
class UnfinishedUpgradeTest {
    private static final String VIEW =
            "SELECT (timestamp '2024-01-01', timestamp '2024-01-03') OVERLAPS ('2024-01-02', interval '1 day')";

    @Test
    @KnownBug(value = "mended typing rules are not gated by the cluster version", failsWith = "the refusal under 0.4")
    void whatOnlyThisReleaseBindsIsRefused() {
        bind(new ClusterVersion(5));

        assertThat(catchThrowable(() -> bind(ClusterVersion.FIRST)))
                .as("the refusal under 0.4")
                .hasMessageContaining("needs cluster version");
    }

    private static void bind(ClusterVersion version) {
        TableSchema schema = TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id");
        var _ = Binder.bindQuery(
                Parser.parseQuery(VIEW),
                new LoneTable(schema, ZoneOffset.UTC, Instant.EPOCH, version),
                Parameters.NONE);
    }
}
