package io.minitable.workload.run;

import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.node.Commands;
import io.minitable.workload.history.Coverage;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The size and shape of a workload. Processes that share one have the same plan, but for their part. */
public final class Plan {
    @Option(names = "--table", description = "The table's name.")
    String table = "docs";

    @Option(
            names = "--seed",
            showDefaultValue = Visibility.NEVER,
            description = "Decides the keys (default: a new one).")
    long seed = ThreadLocalRandom.current().nextLong(1_000_000_000);

    @Option(names = "--rows", description = "Rows to load first.")
    long rows = 1_000_000;

    @Option(
            names = "--inserted",
            description = "Rows that earlier runs added to them, so that inserts are of new keys.")
    long inserted;

    @Option(names = "--tablets", description = "Tablets to start with.")
    int tablets = 24;

    @Option(names = "--shards", description = "Sample shards to start with.")
    int shards = 2;

    @Option(names = "--samples", split = ",", paramLabel = "RATE", description = "The samples to make and query.")
    List<Rate> samples = List.of(Rate.parse("10%"), Rate.parse("1%"), Rate.parse("0.1%"));

    @Option(
            names = "--site-samples",
            split = ",",
            paramLabel = "RATE",
            description = "Samples by site to make too. They are listed and checked row by row.")
    List<Rate> siteSamples = List.of();

    @Option(
            names = "--cover",
            paramLabel = "RATE",
            description = "Record enough to check samples up to this rate, for one that is added later.")
    @Nullable
    Rate cover;

    @Option(names = "--cover-others", paramLabel = "N", description = "Also record one in N of the other keys.")
    int coverOneIn = 64;

    @Option(names = "--rate", description = "Mutations a second, over all parts.")
    int mutationsPerSecond = 20_000;

    @Option(names = "--ramp-seconds", description = "How long that rate takes to rise from nothing, for cold servers.")
    int rampSeconds;

    @Option(names = "--clients", description = "Java clients in this process, each with its own threads.")
    int clients = 2;

    @Option(names = "--analysts", description = "Analysts with ten panels each, over all parts.")
    int analysts = 300;

    @Option(names = "--refresh-seconds", description = "How often each analyst refreshes.")
    int refreshSeconds = 60;

    @Option(
            names = "--auto",
            arity = "0..1",
            fallbackValue = "5%",
            paramLabel = "MAX_ERROR",
            description = "Analysts leave the choice of a sample to the automatic rate, with an error of 5%% or this.")
    @Nullable
    Rate autoError;

    @Option(names = "--best", description = "As --auto, but they take rougher figures where no sample meets the error.")
    boolean best;

    @Option(names = "--burst", description = "All analysts refresh within the same second.")
    boolean burst;

    @Option(names = "--max-staleness-seconds", description = "The analysts' staleness limit.")
    int maxStalenessSeconds = 10;

    @Option(names = "--probe-millis", description = "The pause between row-by-row reads of the samples; 0 for none.")
    int probeMillis = 1_000;

    @Option(names = "--parts", description = "Processes that share the workload, each with a range of keys.")
    int parts = 1;

    @Option(names = "--part", description = "Which of them this is, from 0.")
    int part;

    @Option(names = "--scattered", description = "Each part writes all over the table, instead of in its range.")
    boolean scattered;

    /** The plan that these command-line options describe. */
    public static Plan of(String... options) {
        Plan plan = new Plan();
        Commands.of(plan).parseArgs(options);
        return plan;
    }

    public String table() {
        return table;
    }

    void validate() {
        if (!table.matches("[a-z_][a-z0-9_]*")) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("--table takes lower-case letters, digits and underscores");
        }
        if (Collections.min(List.of(tablets, shards, coverOneIn, clients, refreshSeconds, maxStalenessSeconds)) < 1
                || Collections.min(List.of(mutationsPerSecond, rampSeconds, analysts, probeMillis)) < 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("counts and intervals must be positive");
        }
        if (part < 0 || part >= parts || rows < parts) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("--part must be below --parts, and --rows at least that");
        }
    }

    /** Smallest first, so that each is stored apart and not as a filter on a larger one. */
    List<SampleName> allSamples() {
        return Stream.concat(
                        samples.stream().sorted().map(rate -> new SampleName(rate, false)),
                        siteSamples.stream().sorted().map(rate -> new SampleName(rate, true)))
                .toList();
    }

    Coverage coverage() {
        Rate largest =
                Collections.max(allSamples().stream().map(SampleName::rate).toList());
        return new Coverage(
                percent(cover != null && cover.compareTo(largest) > 0 ? cover : largest),
                !siteSamples.isEmpty(),
                coverOneIn);
    }

    static String percent(Rate rate) {
        return rate.percent().toPlainString();
    }

    /** How many of the first rows are this part's. */
    long ownRows() {
        return (rows - part + parts - 1) / parts;
    }

    /** Of the rows of a folder's table, which count from 1, a part has those after this many and up to the next part's. */
    long rowsBefore(int somePart) {
        return rows * somePart / parts;
    }

    long pageNumber(long ownIndex) {
        return ownIndex * parts + part;
    }

    /** The relative error within which the manual promises a figure at the automatic rate: {@code max_error}, and under {@code best} at least 25%. */
    double roughestShown() {
        return Math.max(
                best ? 0.25 : 0, autoError == null ? 0.05 : autoError.fraction().doubleValue());
    }

    /** As {@code minitable.sample} takes it. Null is the automatic rate. */
    String settingOf(@Nullable Rate sample) {
        return sample != null ? sample.toString() : best ? "best" : "auto";
    }
}
