package io.minitable.query.execute;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.TableSchema;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** A table of whole numbers, with the key {@code id} and its {@code copy}. */
abstract class OnNumbers {
    static final int ROWS = 40_000;

    /** A key that no sample of 10% or less has. */
    static final int UNSAMPLED = IntStream.range(0, ROWS)
            .filter(id -> !Rate.parse("10%").hashes().contains(Key.of(id).hash()))
            .findFirst()
            .orElseThrow();

    @AutoClose
    static LocalTables tables;

    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = new LocalTables(directory);
        tables.create(
                "numbers",
                TableSchema.of(
                        Stream.of("id", "copy")
                                .map(name -> Column.of(name, ColumnType.INTEGER))
                                .toList(),
                        "id"),
                true,
                IntStream.range(0, ROWS).mapToObj(id -> Arrays.asList(id, id)));
    }

    static double first(String sql, @Nullable String rate) {
        return ((Number) requireNonNull(tables.run(sql, rate, 1).getFirst().getFirst())).doubleValue();
    }

    static void assertRefused(String sql, String rate) {
        assertThatThrownBy(() -> tables.run(sql, rate, 2))
                .isInstanceOfSatisfying(
                        MinitableException.class,
                        refusal -> assertThat(refusal.hint()).contains("minitable.sample"));
    }
}
