package io.minitable.sql.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.TableSchema;
import io.minitable.testing.KnownBug;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A {@code WITH} query is computed once, so on a sample too its uses see the same random number. */
class SampledCommonTableTest {
    @AutoClose
    private static LocalTables tables;

    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = new LocalTables(directory);
        tables.create(
                "numbers",
                TableSchema.of(List.of(Column.of("id", ColumnType.INTEGER)), "id"),
                true,
                IntStream.range(0, 10_000).mapToObj(id -> Arrays.asList(id)));
    }

    @Test
    void usesWithoutBoundsAgree() {
        assertUsesAgree("a.n, b.n");
    }

    @Test
    @KnownBug(value = "two uses that both ask for bounds are computed apart", failsWith = "the uses agree")
    void usesWithBoundsAgree() {
        assertUsesAgree("minitable_low(a.n), minitable_high(b.n)");
    }

    private static void assertUsesAgree(String columns) {
        String sql = "WITH t AS (SELECT count(*) n, random() r FROM numbers) SELECT a.r = b.r, %s FROM t a, t b"
                .formatted(columns);
        assertThat(tables.run(sql, "10%", 1).getFirst().getFirst())
                .as("the uses agree")
                .isEqualTo(true);
    }
}
