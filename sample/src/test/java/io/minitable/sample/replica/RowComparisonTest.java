package io.minitable.sample.replica;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Generation;
import io.minitable.core.Key;
import io.minitable.core.TableSchema;
import io.minitable.protocol.StoredRow;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RowComparisonTest {
    private static final String PAGE = "a.org/1";
    private static final TableSchema SCHEMA = TableSchema.of(
            List.of(
                    Column.of("url", ColumnType.TEXT),
                    Column.of("host", ColumnType.TEXT)
                            .generatedAs(new Generation("split_part(url, '/', 1)", List.of("url")))),
            "url");

    @ParameterizedTest
    @CsvSource({"a.org, 0", "b.org, 1", ", 1"})
    void aSampleMustHoldWhatTheKeyGivesAGeneratedColumn(@Nullable String sampled, int mismatches) {
        var comparison = new RowComparison(SCHEMA, List.of(row(null)));

        comparison.see(row(sampled));

        assertThat(comparison.mismatches()).hasSize(mismatches);
    }

    private static StoredRow row(@Nullable String host) {
        return StoredRow.newBuilder()
                .setKey(Key.of(PAGE).toByteString())
                .setValue(SCHEMA.encode(Arrays.asList(PAGE, host)))
                .build();
    }
}
