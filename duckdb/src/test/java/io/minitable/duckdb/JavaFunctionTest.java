package io.minitable.duckdb;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.MinitableException;
import io.minitable.sql.function.JavaFunction;
import io.minitable.types.value.SortKeys;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.Random;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The bounds and the keys. The functions' answers are compared with PostgreSQL's in the module {@code acceptance}. */
class JavaFunctionTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            22012 | NUMERIC  | '1;0;/'
            22003 | NUMERIC  | '1e999;1e999;*'
            22003 | NUMERIC  | '1;2000000000;round'
            54000 | NUMERIC  | '1' + repeat(';negate', 5000)
            54000 | JSONB_AT | repeat('[', 200) + repeat(']', 200)
            54000 | JSONB_AT | '[' + repeat('1e999,', 10000) + '1]'
            54000 | JSONB_AT | '[' + repeat('1,', 200000) + '1]'
            54000 | JSONB_AT | '"' + repeat('x', 30000000) + '"'
            22003 | JSONB_AT | '1e999999'
            22P02 | JSONB_AT | '[1,]'
            """)
    void whatIsTooLargeOrMalformedFailsWithItsSqlState(
            String code, JavaFunction function, String text, @TempDir Path directory) {
        try (Engine engine = Engine.open(directory, 256L << 20, 1);
                EngineSession session = engine.session()) {
            assertThatThrownBy(() -> session.queryAll("SELECT " + function.sql(text.replace(" + ", " || "))))
                    .isInstanceOfSatisfying(
                            MinitableException.class,
                            error -> assertThat(error.state().code()).isEqualTo(code));
        }
    }

    @Test
    void keysCompareAsTheirNumbersDo() {
        Random random = new Random(1);
        Supplier<BigDecimal> numbers = () -> BigDecimal.valueOf(random.nextInt(-120, 120), random.nextInt(-2, 4));
        for (int pair = 0; pair < 100_000; pair++) {
            BigDecimal one = numbers.get();
            BigDecimal other = numbers.get();
            assertThat(Integer.signum(SortKeys.of(one).compareTo(SortKeys.of(other))))
                    .as("%s and %s", one, other)
                    .isEqualTo(one.compareTo(other));
        }
    }
}
