package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import com.google.common.base.Splitter;
import io.minitable.estimate.ProvenSlopes;
import io.minitable.sql.function.Monotonicity;
import io.minitable.sql.rewrite.Nulls;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Values;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Constant;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Tries what planners believe of functions on the engine, with values near the places where such beliefs fail. */
class FunctionModelTest extends OnCrawlTables {
    private static final String NUMBERS = """
            x + 3 | 3 - x | x - 3 | -x | x * 2 | x * -2 | x * 0 | x / 7 | x / -7 | 7 / nullif(x, 0) | abs(x) | floor(x) | ceil(x)
            | round(x) | trunc(x) | x::float8 | x::real | x::text | x + 'Infinity'::float8 | x * 'Infinity'::float8 | nullif(x, 0)""";
    private static final String TIMES = """
            x + interval '90 minutes' | x - interval '2 days' | x + interval '1 month' | x - interval '1 year' | x::date | x::timestamp
            | x::timestamptz | date '2026-04-11' - x::date | x::date + 3 | timestamp '2026-04-11' - x | date_trunc('hour', x) | date_trunc('week', x)
            | date_trunc('century', x) | date_bin('7 hours', x, '2001-01-01') | extract(epoch FROM x) | extract(year FROM x)
            | extract(isoyear FROM x) | extract(decade FROM x) | extract(month FROM x) | extract(week FROM x) | extract(day FROM x)
            | x AT TIME ZONE 'America/New_York'""";
    private static final String TEXTS = """
            split_part(x, '/', 9) | lower(x) | upper(x) | left(x, -9) | right(x, 0) | substr(x, 9, 0) | btrim(x) | ltrim(x) | rtrim(x) | reverse(x)
            | replace(x, x, '') | regexp_replace(x, '.*', '') | length(x) | md5(x) | substring(x FROM 'q') | nullif(x, '')""";

    private static final String HOURS = """
            SELECT t + h * interval '20 minutes' FROM generate_series(-150, 150) h,
                unnest(ARRAY['2026-01-31', '2024-02-29', '2026-03-08', '2026-11-01', '2021-01-03', '1970-01-01', '2001-01-01']::timestamp[]) t""";

    static Stream<Arguments> domains() {
        return Stream.of(
                arguments(NUMBERS, "int", "SELECT generate_series(-30, 30)"),
                arguments(
                        NUMBERS,
                        "bigint",
                        "SELECT s * 1800000000000000000 + n FROM generate_series(-1, 1) s, generate_series(-300, 300) n"),
                arguments(NUMBERS, "numeric(10, 2)", "SELECT n * 0.25 FROM generate_series(-60, 60) n"),
                arguments(
                        NUMBERS,
                        "float8",
                        "SELECT unnest('{-Infinity, -1e30, -2.5, -0.5, 0, 1e-30, 0.5, 1.5, 1e30, Infinity, NaN}'::float8[])"),
                arguments(TIMES, "date", HOURS),
                arguments(TIMES, "timestamp", HOURS),
                arguments(TIMES, "timestamptz", HOURS),
                arguments(TEXTS, "text", "SELECT unnest(ARRAY['', ' ', 'a/b'])"));
    }

    @ParameterizedTest
    @MethodSource("domains")
    void eachClaimHoldsForEveryValue(String expressions, String type, String values) {
        int claims = 0;
        for (String expression : Splitter.on('|').trimResults().split(expressions)) {
            Scalar bound = bind(expression, type);
            Monotonicity slope = slopeOf(bound);
            List<String> faults = new ArrayList<>();
            if (slope != Monotonicity.NONE) {
                faults.add(slope == Monotonicity.INCREASING ? "y < earlier" : "y > earlier");
            }
            Scalar ofValue =
                    Trees.replace(bound, part -> part instanceof Variable ? new Constant(1, part.type()) : part);
            if (Nulls.isNeverNull(ofValue, Values.ONE_ROW)) {
                faults.add("y IS NULL");
            }
            for (String fault : faults) {
                claims++;
                assertThat(tables.unsplit("""
                        SELECT x::text FROM (
                            SELECT x, y, lag(y) OVER (ORDER BY x) earlier
                            FROM (SELECT x, %s y FROM (SELECT v::%s x FROM (%s) t (v)) t) t) t
                        WHERE %s""".formatted(expression, type, values, fault)))
                        .as("values of x for which y = %s has %s", expression, fault)
                        .isEmpty();
            }
        }

        assertThat(claims).isGreaterThan(10);
    }

    private static Scalar bind(String expression, String type) {
        Relation query = tables.bind("SELECT %s FROM (SELECT NULL::%s x FROM docs) t".formatted(expression, type))
                .relation();
        return Trees.operators(query).reversed().stream()
                .flatMap(operator -> operator.scalars().stream())
                .filter(scalar -> !(scalar instanceof Variable || scalar instanceof Constant))
                .findFirst()
                .orElse(query.columns().getFirst());
    }

    private static Monotonicity slopeOf(Scalar expression) {
        Monotonicity slope = expression instanceof Variable ? Monotonicity.INCREASING : Monotonicity.CONSTANT;
        for (int i = 0; i < expression.children().size(); i++) {
            slope = slope.and(ProvenSlopes.of(expression, i)
                    .after(slopeOf(expression.children().get(i))));
        }
        return slope;
    }
}
