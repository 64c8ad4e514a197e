package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The benchmark's panels are finished by the vector engine, checks and sides included. */
class DashboardsTest {
    private static final int ROWS = 4_000;

    @ParameterizedTest
    @ValueSource(strings = {"corpus", "second-corpus", "third-corpus"})
    void noPanelFallsBackAndEachGivesWhatDuckDbGives(String name, @TempDir Path directory) throws IOException {
        Map<String, List<String>> fallbacks = new TreeMap<>();
        try (LocalTables tables = Dashboards.named(name).load(directory, ROWS)) {
            Dashboards.named(name).panels().forEach((panel, sql) -> {
                PreparedQuery query = tables.surveyed(sql, "50%", 1);
                Object outcome = FinalStepTest.outcome("", () -> tables.run(query, 1));
                fallbacks.put(panel, tables.takeFallbacks());
                assertThat(outcome)
                        .as(panel)
                        .isEqualTo(FinalStepTest.outcome("", () -> tables.inEngine(() -> tables.run(query, 1))));
            });
        }
        assertThat(Maps.filterValues(fallbacks, reasons -> !reasons.isEmpty())).isEmpty();
    }
}
