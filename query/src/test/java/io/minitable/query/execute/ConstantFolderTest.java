package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.sql.fragment.ConstantFolder;
import io.minitable.sql.fragment.Fragment;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ConstantFolderTest extends OnCrawlTables {
    private final ConstantFolder folder = new ConstantFolder();
    private int statements;

    private static Fragment fragment(String condition) {
        Plan plan = tables.prepare("SELECT count(*) FROM docs WHERE " + condition, "50%")
                .plan(1L);
        return ((Read.Partial) plan.reads().getFirst()).fragment();
    }

    private Fragment folded(String condition) {
        return folder.fold(fragment(condition), query -> {
            statements++;
            return tables.runLocally(new Plan(List.of(), query)).getFirst();
        });
    }

    @Test
    void aComputedBoundIsSentAsTheLiteralWouldBeAndComputedOnce() {
        String computed = "fetched >= to_timestamp('2026-01-02 03', 'YYYY-MM-DD HH24') AND lang = lower('EN')";
        Fragment literal = fragment("fetched >= '2026-01-02 03:00+00' AND lang = 'en'");

        assertThat(folded(computed)).isEqualTo(literal);
        assertThat(folded(computed)).isEqualTo(literal);
        assertThat(statements).isOne();
    }

    @Test
    void aFilterThatADashboardHasTurnedOffIsDropped() {
        assertThat(folded("ok AND ('All' = 'All' OR lang = 'All')")).isEqualTo(fragment("ok"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"CASE WHEN bytes < 0 THEN ln(0::float8) ELSE 1 END > 0", "score > random()"})
    void whatFailsOrChangesIsLeftToTheServers(String condition) {
        assertThat(folded(condition)).isEqualTo(fragment(condition));
    }
}
