package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.estimate.Probe;
import io.minitable.estimate.Variant;
import io.minitable.planner.Plan;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A probe's variants are matched by their buckets, whichever engine has computed each. */
class BucketsTest extends OnCrawlTables {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "host",
                "host || 'é😀', lang",
                "bytes - 1000, ok",
                "score - 30",
                "score::real / 3",
                "cost",
                "cost::numeric(30, 0)",
                "fetched",
                "fetched AT TIME ZONE 'Asia/Tokyo' - interval '60 years'",
                "fetched::date",
                "md5(host)::uuid"
            })
    void javaAndTheEngineAgree(String keys) {
        PreparedQuery query = tables.prepare(
                "SELECT %1$s, avg(n) FROM (SELECT %2$s, count(*) n FROM docs GROUP BY %3$s, bytes %% 2) t(%1$s) GROUP BY %1$s"
                        .formatted(keys.matches(".*, \\w+") ? "a, b" : "a", keys, keys),
                "10%");
        Plan plan = query.plan(1L);
        Probe probe = Probe.allIn(plan.finalQuery()).getLast();
        Relation buckets = Variant.WHOLE.apply(
                new Project(probe.rows(), List.of(query.variables().bind("bucket", probe.bucket()))));

        List<List<@Nullable Object>> inJava = tables.runBare(new Plan(plan.reads(), buckets));
        assertThat(tables.usedEngine()).isFalse();
        assertThat(Set.copyOf(inJava)).hasSizeGreaterThan(1);
        assertThat(tables.inEngine(() -> tables.runBare(new Plan(plan.reads(), buckets))))
                .containsExactlyInAnyOrderElementsOf(inJava);
    }

    @Test
    void theLastYearHasABucketToo() {
        String sql =
                "SELECT k, avg(n) FROM (SELECT CASE WHEN ok THEN '294246-01-01'::timestamp END k, count(*) n FROM docs GROUP BY 1, bytes > 1000 OR bytes IS NULL) t GROUP BY 1";
        assertThat(tables.run(sql, "50%", 2)).hasSize(2);
    }
}
