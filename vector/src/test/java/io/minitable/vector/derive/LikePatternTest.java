package io.minitable.vector.derive;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.engine.Sql;
import io.minitable.sql.tree.Scalar;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LikePatternTest {
    private static final List<String> PIECES = List.of(
            "%",
            "%", "%", "%", "/", "a", "A", "k", "i", "news", "News", "ey", "x", "\\%", "\\_", "\\\\", "\\a", "_", "例",
            "Ä");

    private static Twins twins;

    @BeforeAll
    static void open(@TempDir Path folder) {
        twins = new Twins(folder);
    }

    @AfterAll
    static void close() {
        twins.close();
    }

    @Test
    void randomPatternsAgreeWithDuckDb() {
        var random = new Random(1);
        twins.reset(Twins.ROOMY);
        twins.put(Pages.rows(random, 0, 1000, Instant.EPOCH, 1));
        int matchedHere = 0;
        for (int round = 0; round < 600; round++) {
            String pattern = random.ints(random.nextInt(5), 0, PIECES.size())
                    .mapToObj(PIECES::get)
                    .collect(Collectors.joining());
            String sql = List.of("%s LIKE ", "%s ILIKE ", "lower(%s) LIKE ")
                            .get(random.nextInt(3))
                            .formatted(List.of("url", "tags").get(random.nextInt(2)))
                    + Sql.text(random.nextBoolean() ? pattern : "%" + pattern + "%");
            Scalar like = Pages.expression(sql);
            matchedHere += LikePattern.of(like).isPresent() ? 1 : 0;
            twins.assertAgree(sql, like, _ -> true);
        }
        assertThat(matchedHere).isGreaterThan(400);
    }

    @Test
    void everyCharacterThatDuckDbLowersToAsciiMatchesThat() {
        List<Object[]> characters = twins.plain.queryAll("""
                SELECT letter, lower(letter)
                FROM (SELECT chr(code::INTEGER) AS letter FROM range(1, 1114112) codes(code) WHERE code NOT BETWEEN 55296 AND 57343)
                WHERE regexp_matches(lower(letter), '[[:ascii:]]')""");
        assertThat(characters).hasSize(129).allSatisfy(pair -> {
            byte[] letter = ((String) pair[0]).getBytes(UTF_8);
            LikePattern lower = LikePattern.of(Pages.expression("lower(url) LIKE " + Sql.text("\\" + pair[1])))
                    .orElseThrow();
            assertThat(lower.matches(letter, 0, letter.length)).isTrue();
        });
    }
}
