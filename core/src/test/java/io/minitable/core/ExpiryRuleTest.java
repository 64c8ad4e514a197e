package io.minitable.core;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneId;
import org.junit.jupiter.api.Test;

class ExpiryRuleTest {
    private static final Instant WRITTEN = Instant.parse("2027-01-10T03:00:00Z");

    private static boolean hasExpired(Object value, Duration ttl, Duration age) {
        return new Expiry(0, 0, ttl, Expiry.DEFAULT_EVERY)
                .expiredAt(WRITTEN.plus(age))
                .test(value);
    }

    @Test
    void aLocalTimeOrDateLivesForItsTtlWhereverItWasWritten() {
        Duration ttl = Duration.ofDays(1);
        for (String name : ZoneId.getAvailableZoneIds()) {
            ZoneId zone = ZoneId.of(name);
            LocalDate day = LocalDate.ofInstant(WRITTEN, zone);
            Duration restOfDay =
                    Duration.between(WRITTEN, day.atStartOfDay(zone).toInstant().plus(ttl));

            assertThat(hasExpired(LocalDateTime.ofInstant(WRITTEN, zone), ttl, ttl))
                    .as(name)
                    .isFalse();
            assertThat(hasExpired(day, ttl, restOfDay)).as(name).isFalse();
        }
    }

    @Test
    void aTimeInUtcExpiresTwelveHoursLateUnlessItHasItsZone() {
        Duration ttl = Duration.ofHours(2);
        Duration justOver = ttl.plusSeconds(1);

        assertThat(hasExpired(WRITTEN, ttl, justOver)).isTrue();
        assertThat(hasExpired(LocalDateTime.parse("2027-01-10T03:00"), ttl, justOver.plusHours(12)))
                .isTrue();
    }
}
