package io.minitable.types.value;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.time.ZoneId;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.LongRange;
import net.jqwik.api.constraints.Scale;
import net.jqwik.api.constraints.Size;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvFileSource;

class ValuesTest {
    private static final ZoneId ZONE = ZoneId.of("America/New_York");

    @ParameterizedTest
    @CsvFileSource(
            resources = "values.txt",
            delimiter = '|',
            quoteCharacter = '`',
            ignoreLeadingAndTrailingWhitespace = false)
    void textIsReadAndWrittenAsInPostgres(String typeName, @Nullable String input, String expected) {
        PgType type = PgType.ofCatalogName(typeName).orElseThrow();
        String answer;
        try {
            Object value = TextValues.parse(type, Objects.requireNonNullElse(input, ""), ZONE);
            assertSurvives(type, value);
            answer = TextValues.format(type, value, ZONE);
        } catch (MinitableException refused) {
            answer = "!" + refused.state().code();
        }
        assertThat(answer).isEqualTo(expected);
    }

    @Property(seed = "1")
    void numbersSurviveBothForms(@ForAll @Scale(7) BigDecimal decimal, @ForAll long bits) {
        assertSurvives(PgType.NUMERIC, decimal.setScale(7, RoundingMode.UNNECESSARY));
        assertSurvives(
                PgType.FLOAT8,
                Double.valueOf(Double.longBitsToDouble(bits)).isNaN() ? 0.5 : Double.longBitsToDouble(bits));
    }

    @Property(seed = "2")
    void timesSurviveBothForms(
            @ForAll @LongRange(min = -200_000_000_000_000_000L, max = 9_000_000_000_000_000_000L) long micros,
            @ForAll short months,
            @ForAll int days) {
        assertSurvives(PgType.TIMESTAMPTZ, Micros.toInstant(micros));
        assertSurvives(PgType.INTERVAL, new Interval(months, days, micros));
    }

    @Property(seed = "3", tries = 5000)
    void arbitraryBytesGiveAValueOrASqlState(@ForAll PgType type, @ForAll @Size(max = 24) byte[] bytes) {
        for (Supplier<Object> read : List.<Supplier<Object>>of(
                () -> BinaryValues.decode(type, bytes),
                () -> TextValues.parse(type, new String(bytes, US_ASCII), ZONE))) {
            try {
                assertThat(TextValues.format(type, read.get(), ZONE)).isNotNull();
            } catch (MinitableException refused) {
                assertThat(refused.state().code()).matches("22...|0A000");
            }
        }
    }

    @Test
    void anInfiniteIntervalIsRefusedInBinaryToo() {
        for (String bytes : List.of("7fffffffffffffff7fffffff7fffffff", "80000000000000008000000080000000")) {
            assertThatThrownBy(() ->
                            BinaryValues.decode(PgType.INTERVAL, HexFormat.of().parseHex(bytes)))
                    .hasMessageEndingWith("must be finite");
        }
    }

    @Test
    void malformedUtf8IsRefusedAndARealReplacementCharacterIsNot() {
        assertThatThrownBy(() -> Utf8.decode(new byte[] {'a', (byte) 0xc3})).hasMessageEndingWith("0xc3");
        assertThat(Utf8.decode(HexFormat.of().parseHex("efbfbd"))).hasSize(1);
    }

    private static void assertSurvives(PgType type, Object value) {
        assertThat(TextValues.parse(type, TextValues.format(type, value, ZONE), ZONE))
                .isEqualTo(value);
        assertThat(BinaryValues.decode(type, BinaryValues.encode(type, value))).isEqualTo(value);
    }
}
