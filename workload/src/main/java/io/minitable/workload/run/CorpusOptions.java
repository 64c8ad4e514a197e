package io.minitable.workload.run;

import io.minitable.core.Rate;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options that go with {@code --dashboards}. */
final class CorpusOptions {
    @Option(
            names = "--dashboards",
            required = true,
            paramLabel = "FOLDER",
            showDefaultValue = Visibility.NEVER,
            description = "Use this folder's tables and panels, in place of the built-in ones.")
    Path folder = Path.of("");

    @Option(
            names = "--churn",
            paramLabel = "PERCENT",
            description = "The share of each table that changes in a minute.")
    double churnPercent = 0.3;

    @Option(
            names = "--only-sampled-keys",
            description = "Give the large tables only keys of their largest sample, so that --rows is its size.")
    boolean onlySampledKeys;

    @Option(names = "--sample-dimensions", description = "Give the dimension tables a sample of 100%%.")
    boolean sampleDimensions;

    @Option(
            names = "--elapsed-seconds",
            description = "How long earlier runs took, so that the analysts' clock goes on from there.")
    long elapsedSeconds;

    @Option(
            names = "--postgres",
            paramLabel = "DIR",
            description = "The bin folder of PostgreSQL 18, which checks answers in the verify phase.")
    @Nullable
    Path postgres;

    @Option(
            names = "--ask-source",
            description = "Or exact queries check them. No row may have changed since they were given.")
    boolean askSource;

    @Option(
            names = "--postgres-sample",
            paramLabel = "RATE",
            description =
                    "For tables too large to copy: PostgreSQL gets this smaller sample, and checks its answers. Give it to the runs too.")
    @Nullable
    Rate postgresSample;

    @Option(names = "--check-seconds", description = "After this long, the remaining answers are left unchecked.")
    int checkSeconds = 3_600;

    @Option(names = "--postgres-port", description = "PostgreSQL's port.")
    int postgresPort = 7399;
}
