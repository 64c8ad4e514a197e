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

/** A view is stored as text, which a gateway of 0.5 must be able to bind until the upgrade is finished. */
class UnfinishedUpgradeTest {
    private static final String VIEW =
            "SELECT DISTINCT ON ((SELECT g / 2)) g FROM generate_series(1, 3) t (g) ORDER BY (SELECT t.g / 2), g";

    @Test
    @KnownBug(
            value = "mended rules of binding are not gated by the cluster version",
            failsWith = "the refusal under 0.5")
    void whatOnlyThisReleaseBindsIsRefused() {
        bind(new ClusterVersion(6));

        assertThat(catchThrowable(() -> bind(new ClusterVersion(5))))
                .as("the refusal under 0.5")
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
