package io.minitable.query.execute;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import io.minitable.query.execute.SourceBackoff.Cause;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SourceBackoffTest {
    private long seconds;

    private final SourceBackoff backoff = new SourceBackoff(new Ticker() {
        @Override
        public long read() {
            return Duration.ofSeconds(seconds).toNanos();
        }
    });

    private SourceBackoff.Attempt scan() {
        SourceBackoff.Attempt attempt = backoff.new Attempt();
        attempt.beginsToScan();
        return attempt;
    }

    /** Lets a read be stopped after 10 s, and waits out the pause. */
    private long pauseAfterASlowRead() {
        SourceBackoff.Attempt attempt = scan();
        seconds += 10;
        attempt.failed(Cause.TOO_SLOW, Duration.ZERO);
        return waitOut();
    }

    private long waitOut() {
        long since = seconds;
        while (backoff.pause().isPresent()) {
            seconds++;
        }
        return seconds - since;
    }

    @Test
    void oneSlowReadPausesNothingAndEachFurtherOneLonger() {
        assertThat(Stream.generate(this::pauseAfterASlowRead).limit(5)).containsExactly(0L, 40L, 160L, 300L, 300L);
    }

    @Test
    void readsThatOneSlowMomentStopsCountOnce() {
        List<SourceBackoff.Attempt> together =
                Stream.generate(this::scan).limit(20).toList();
        seconds += 10;
        together.forEach(attempt -> attempt.failed(Cause.TOO_SLOW, Duration.ZERO));

        SourceBackoff.Attempt _ = scan();
        assertThat(backoff.pause()).isEmpty();
    }

    @Test
    void afterAPauseOneReadTriesForAllAndItsSuccessForgetsTheFailures() {
        assertThat(Stream.generate(this::pauseAfterASlowRead).limit(2)).endsWith(40L);

        SourceBackoff.Attempt trial = scan();
        assertThat(backoff.pause()).contains(Cause.TOO_SLOW);
        trial.succeeded();

        assertThat(backoff.pause()).isEmpty();
        assertThat(pauseAfterASlowRead()).isZero();
    }

    @Test
    void aLastingRefusalPausesAtOnce() {
        scan().failed(Cause.NOT_ALLOWED, SourceBackoff.LONGEST_PAUSE);

        assertThat(waitOut()).isEqualTo(300);
    }
}
