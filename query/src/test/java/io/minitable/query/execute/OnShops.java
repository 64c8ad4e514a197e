package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Asks {@link Shops} under {@code auto} or {@code best}, as a user who may not read the source. The largest sample lacks day 6. */
abstract class OnShops {
    @AutoClose
    static LocalTables tables;

    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = Shops.drawn(Shops.firstDrawWithoutLastDay(Rate.parse("20%")), directory);
        assertThat(tables.run("SELECT day FROM sales WHERE day = 6", "20%", 1)).isEmpty();
    }

    static List<List<@Nullable Object>> automatic(String sql) {
        return rowsOf(sql, false);
    }

    static List<List<@Nullable Object>> best(String sql) {
        return rowsOf(sql, true);
    }

    private static List<List<@Nullable Object>> rowsOf(String sql, boolean isBest) {
        try (Answer answer =
                new LocalAutomaticRate(tables, List.of(Rate.parse("1%"), Rate.parse("20%"))).answer(sql, isBest)) {
            return tables.rowsOf(answer);
        }
    }

    static void assertRefused(String sql, String reason) {
        assertRefused(sql, false, reason);
    }

    static void assertRefusedUnderBest(String sql, String reason) {
        assertRefused(sql, true, reason);
    }

    private static void assertRefused(String sql, boolean isBest, String reason) {
        assertThatThrownBy(() -> rowsOf(sql, isBest), "%s", sql)
                .hasMessageContaining(reason)
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        refusal -> assertThat(refusal.state()).isEqualTo(SqlState.FEATURE_NOT_SUPPORTED));
    }
}
