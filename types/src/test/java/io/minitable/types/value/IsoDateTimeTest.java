package io.minitable.types.value;

import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.core.MinitableException;
import java.time.ZoneId;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import org.junit.jupiter.api.Test;

class IsoDateTimeTest {
    private static final ZoneId ZONE = ZoneId.of("Europe/Paris");

    @Test
    void readsWhatDriversAndDumpsWrite() {
        assertThat(new String[] {"2026-03-01", "2026-03-01 10:15:17.25+01", "2026-03-01T10:15:17.123456Z"})
                .allMatch(text -> IsoDateTime.read(text) != null);
    }

    /** A space in front sends the text to the general parser. */
    @Property(seed = "1", tries = 20_000)
    void agreesWithTheGeneralParser(@ForAll("nearlyIso") String text) {
        assertThat(outcome(text)).isEqualTo(outcome(" " + text));
    }

    @Provide
    Arbitrary<String> nearlyIso() {
        return Combinators.combine(
                        Arbitraries.of("0000", "0001", "1969", "2024", "2026", "9999", "12026"),
                        Arbitraries.of("-01-31", "-02-29", "-03-29", "-10-25", "-13-01", "-00-10", "-1-1"),
                        Arbitraries.of(
                                "", " 02:30:00", "T23:59:59", " 24:00:00", " 23:59:60", " 10:61:00", "x10:00:00"),
                        Arbitraries.of("", ".", ".5", ".000001", ".999999", ".9999995", ".1234564"),
                        Arbitraries.of(
                                "", "Z", "+00", "-00", "-08", "+05:30", "-03:30", "+0530", "+19", "+01:60", "x01",
                                " BC"))
                .as((year, day, time, fraction, zone) -> year + day + time + fraction + zone);
    }

    private static Object outcome(String text) {
        try {
            return TextValues.parse(PgType.TIMESTAMPTZ, text, ZONE);
        } catch (MinitableException refused) {
            return refused.state();
        }
    }
}
