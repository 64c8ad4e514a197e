package io.minitable.query.fetch;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Settings;
import io.minitable.core.TableSchema;
import io.minitable.protocol.LocateResponse;
import io.minitable.sql.tree.Table.Stored;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ScanGuardTest {
    private static final Stored TABLE =
            new Stored("t", 1, TableSchema.of(List.of(Column.of("id", ColumnType.BIGINT)), "id"));

    /** The controllers know the size when they are asked for the third time. */
    private static void scanNewTable(long bytes) {
        var calls = new AtomicInteger();
        var guard = new ScanGuard(
                Settings.defaults(),
                _ -> completedFuture(
                        calls.incrementAndGet() < 3
                                ? LocateResponse.getDefaultInstance()
                                : LocateResponse.newBuilder()
                                        .setTableBytes(bytes)
                                        .build()));
        guard.check(TABLE, 1_000, false, new Cancellation());
    }

    @Test
    void itsLimitsAreLive() {
        Settings settings = Settings.defaults();
        var guard = new ScanGuard(
                settings,
                _ -> completedFuture(
                        LocateResponse.newBuilder().setTableBytes(2 << 20).build()));
        guard.check(TABLE, 1_000, false, new Cancellation());
        guard.checkSmall("t", 11);

        var _ = settings.alter(Map.of("gateway.free_scan_bytes", "1MB", "gateway.small_table_rows", "10"));
        assertThatThrownBy(() -> guard.check(TABLE, 1_000, false, new Cancellation()))
                .isInstanceOf(ScanTooLarge.class);
        assertThatThrownBy(() -> guard.checkSmall("t", 11)).hasMessageContaining("the 10 rows");

        var _ = settings.alter(Map.of("gateway.free_scan_bytes", "1MB", "gateway.max_scan_tablets", "1000"));
        guard.check(TABLE, 1_000, false, new Cancellation());
    }

    @Test
    void aNewTableOfManyTabletsIsJudgedByItsSizeOnceThatIsReported() {
        assertThatCode(() -> scanNewTable(1 << 20)).doesNotThrowAnyException();
        assertThatThrownBy(() -> scanNewTable(1L << 40)).isInstanceOf(ScanTooLarge.class);
    }
}
