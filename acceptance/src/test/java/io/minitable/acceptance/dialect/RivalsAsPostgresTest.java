package io.minitable.acceptance.dialect;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import io.minitable.acceptance.dialect.Rivals.Outcome;
import io.minitable.acceptance.dialect.Rivals.Program;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Random pairs of transactions run in a random interleaving, on two gateways. What they are told and what they leave must be what PostgreSQL
 * gives for some interleaving. In the templates, {@code #} is a key, {@code $} a value that no other statement has, and {@code @} and
 * {@code &} are the two tables in either order. {@code -Drivals.pairs} runs more.
 */
class RivalsAsPostgresTest extends BesidePostgres {
    private static final int PAIRS = Integer.getInteger("rivals.pairs", 50);
    private static final Pattern BLANK = Pattern.compile("[#$@&]");

    /** Both transactions tend to begin with one of these, whose lock orders them. */
    private static final List<String> GUARDS = List.of(
            "UPDATE rival_a SET v = $ WHERE k = 1",
            "UPDATE rival_a SET v = v + $ WHERE k = 1",
            "INSERT INTO rival_a (k, v) VALUES (1, $) ON CONFLICT (k) DO UPDATE SET v = excluded.v",
            "INSERT INTO rival_a (k, v) VALUES (1, $) ON CONFLICT (k) DO UPDATE SET v = 0 WHERE false",
            "INSERT INTO rival_a (k, v) VALUES (9, 0); DELETE FROM rival_a WHERE k = 9");

    private static final List<String> STATEMENTS = List.of(
            "INSERT INTO @ (k, v) VALUES (#, $)",
            "INSERT INTO @ (k) VALUES (#) ON CONFLICT DO NOTHING",
            "INSERT INTO @ (k, v) VALUES (#, $) ON CONFLICT (k) DO UPDATE SET v = @.v + excluded.v RETURNING v",
            "INSERT INTO @ (k, v) SELECT $, $ WHERE NOT EXISTS (SELECT FROM & WHERE v > 50)",
            "INSERT INTO @ (k, v) SELECT k, v + $ FROM & ORDER BY k ON CONFLICT (k) DO UPDATE SET v = excluded.v",
            "UPDATE @ SET v = $ WHERE k = # AND v < 50",
            "UPDATE @ SET v = (SELECT coalesce(sum(v), 0) FROM &) + $ WHERE k = #",
            "UPDATE @ SET v = v + $",
            "UPDATE @ SET k = $ WHERE k = #",
            "DELETE FROM @ WHERE k = #",
            "DELETE FROM @ WHERE v < 50",
            "SELECT k, v FROM @ ORDER BY k",
            "TRUNCATE @");

    /** Only a block can end with one of these. */
    private static final List<String> ENDINGS = List.of(
            "ALTER TABLE @ ALTER v SET DEFAULT $",
            "ALTER TABLE @ ADD w$ integer DEFAULT $",
            "ALTER TABLE @ RENAME v TO u",
            "ALTER TABLE @ RENAME TO rival_old; CREATE TABLE @ (k integer PRIMARY KEY, v bigint); INSERT INTO @ SELECT k, v FROM rival_old; DROP TABLE rival_old");

    private int lastValue;

    @Test
    void whatCommitsIsWhatPostgresCouldGive() throws Exception {
        int refusals = 0;
        try (Pair first = connect();
                Pair second = connect();
                Pair watch = connect();
                Connection otherGateway = TestCluster.shared().connect(1, "minitable");
                var postgres = Rivals.onPostgres(first.expected(), second.expected(), watch.expected());
                var minitable = Rivals.onMinitable(first.actual(), otherGateway, watch.actual())) {
            for (int pair = 0; pair < PAIRS; pair++) {
                boolean isGuarded = random.nextBoolean();
                boolean hasDdl = random.nextInt(3) == 0;
                List<Program> programs = List.of(program(isGuarded, hasDdl), program(isGuarded, hasDdl));
                List<List<Integer>> schedules = schedules(programs);
                Collections.shuffle(schedules, random);
                Outcome seen = minitable.run(programs, schedules.getFirst());
                refusals += Collections.frequency(seen.answers(), Rivals.REFUSED);
                assertThat(isPossible(postgres, programs, schedules, seen))
                        .as("pair %d: %s in the order %s gave %s", pair, programs, schedules.getFirst(), seen)
                        .isTrue();
            }
        }
        assertThat(refusals).as("deadlocks").isLessThanOrEqualTo(PAIRS / 5);
    }

    private static boolean isPossible(
            Rivals postgres, List<Program> programs, List<List<Integer>> schedules, Outcome seen) throws Exception {
        List<Program> told = List.of(seen.leftOf(programs, 0), seen.leftOf(programs, 1));
        for (List<Integer> schedule : schedules) {
            if (postgres.run(told, schedule).explains(seen)) {
                return true;
            }
        }
        return false;
    }

    /** In PostgreSQL a write that reads a second table keeps DDL off that too, and in Minitable no read does. So a pair has only one of the two. */
    private Program program(boolean isGuarded, boolean hasDdl) {
        List<String> statements = STATEMENTS.stream()
                .filter(sql -> !sql.contains(hasDdl ? "&" : "TRUNCATE"))
                .toList();
        boolean isBlock = random.nextInt(3) > 0;
        List<String> steps = new ArrayList<>();
        steps.add(pick(isGuarded ? GUARDS : statements));
        String second = pick(statements);
        steps.add(isBlock && random.nextInt(6) == 0 ? "SAVEPOINT s; " + second + "; ROLLBACK TO s" : second);
        steps.add(pick(isBlock && hasDdl && random.nextBoolean() ? ENDINGS : statements));
        return new Program(isBlock, steps.stream().map(this::fill).toList());
    }

    private String fill(String template) {
        boolean isSwapped = random.nextBoolean();
        return BLANK.matcher(template).replaceAll(blank -> switch (blank.group()) {
            case "#" -> Integer.toString(1 + random.nextInt(3));
            case "$" -> Integer.toString(100 + ++lastValue);
            default -> blank.group().equals("@") == isSwapped ? "rival_a" : "rival_b";
        });
    }

    /** Every order of the two sides' steps, each side's last being its end. */
    private static List<List<Integer>> schedules(List<Program> programs) {
        int ofSecond = programs.getLast().steps().size() + 1;
        int steps = programs.getFirst().steps().size() + 1 + ofSecond;
        return IntStream.range(0, 1 << steps)
                .filter(bits -> Integer.bitCount(bits) == ofSecond)
                .mapToObj(bits -> IntStream.range(0, steps)
                        .mapToObj(step -> bits >> step & 1)
                        .toList())
                .collect(Collectors.toCollection(ArrayList::new));
    }
}
