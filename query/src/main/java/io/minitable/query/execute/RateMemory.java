package io.minitable.query.execute;

import com.google.common.base.Ticker;
import io.minitable.core.Rate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What the {@link AutomaticRate} has learnt of one {@link Panel} under one set of {@link Terms}: which read to try first. It holds no precision,
 * so no answer can pass on the strength of another. Any thread may call.
 */
final class RateMemory {
    private static final Duration CHOICES_LAST = Duration.ofMinutes(30);

    /** A smaller sample is tried again only if its error should be this far within the limit, so that a panel does not flap. */
    private static final double ROOM_TO_STEP_DOWN = 0.75;

    /** A sample that is too large costs ten times the scan, and one that is too small only its plan. So a family skips a rate only if so many members in a row did. */
    private static final int FAMILY_CHOICES = 4;

    /** Panels that share only their tables tell less of each other. */
    private static final int LEAST_TABLE_CHOICES = 16;

    private static final int MOST_CHOICES = 32;

    /** If only one in so many could do with a smaller sample, skipping it adds a seventh to the scans that the others need anyway. */
    private static final int PANELS_TO_SKIPPED = 8;

    private final Ticker ticker;
    private final SourceBackoff source;
    private @Nullable Choice choice;
    private long chosenNanos;

    /** Oldest first. Only the memory of a family or of some tables has any. */
    private final List<Rate> firstChoices = new ArrayList<>();

    /**
     * The settings that bear on a choice.
     *
     * @param rates to choose among, smallest first
     */
    record Terms(List<Rate> rates, ReadSettings.Auto auto, boolean allowLargeScans, Duration timeForSource) {}

    /** What has answered a query last. */
    enum Answerer {
        /** Also for a query that was refused. */
        SAMPLES,
        /** The source, since no sample was good enough. */
        SOURCE,
        /** The source, since the query's keys narrow it to a few rows. */
        FEW_KEYS
    }

    /** @param rate the sample to try first */
    record Choice(Rate rate, Answerer answerer) {}

    RateMemory(Ticker ticker) {
        this.ticker = ticker;
        this.source = new SourceBackoff(ticker);
    }

    synchronized Optional<Choice> choice() {
        return Optional.ofNullable(choice).filter(_ -> ticker.read() - chosenNanos < CHOICES_LAST.toNanos());
    }

    /** A choice that stays the same is not renewed, so that the smaller samples are tried again in time. */
    synchronized void keep(Choice made) {
        if (!choice().equals(Optional.of(made))) {
            choice = made;
            chosenNanos = ticker.read();
        }
    }

    /** Notes the smallest rate that a new member has found worth a try. A refusal counts as the largest. */
    synchronized void noteFirstChoice(Rate rate) {
        if (firstChoices.size() == MOST_CHOICES) {
            firstChoices.removeFirst();
        }
        firstChoices.add(rate);
    }

    /** Where the next new member of a family starts. It is empty until there have been enough. */
    synchronized Optional<Rate> leastOfFirstChoices() {
        return firstChoices.reversed().stream()
                .limit(FAMILY_CHOICES)
                .min(Comparator.naturalOrder())
                .filter(_ -> firstChoices.size() >= FAMILY_CHOICES);
    }

    /** Where the next new panel of some tables starts, which is above the rates that hardly any could use. It is empty until there have been enough. */
    synchronized Optional<Rate> leastUsualFirstChoice() {
        return firstChoices.stream()
                .sorted()
                .skip(firstChoices.size() / PANELS_TO_SKIPPED)
                .findFirst()
                .filter(_ -> firstChoices.size() >= LEAST_TABLE_CHOICES);
    }

    SourceBackoff source() {
        return source;
    }

    /** The smallest of the rates that is worth a try, after one of them has given this error. */
    static Rate worthTrying(List<Rate> rates, Rate read, double error, double maxError) {
        return rates.stream()
                .filter(rate -> rate.equals(read)
                        || (error > 0
                                && error * Math.sqrt(varianceAt(rate) / varianceAt(read))
                                        <= ROOM_TO_STEP_DOWN * maxError))
                .findFirst()
                .orElseThrow();
    }

    private static double varianceAt(Rate rate) {
        return 1 / rate.fraction().doubleValue() - 1;
    }
}
