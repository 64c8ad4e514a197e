package io.minitable.lab.sim;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code minitable simulate}. */
@Command(
        name = "simulate",
        description = "Run the whole system under random faults, on a virtual clock, and check its promises.")
public final class SimulateCommand implements Callable<Integer> {
    @Spec
    private @Nullable CommandSpec spec;

    @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to run (default: ${DEFAULT-VALUE}).")
    private int seeds = 100;

    @Option(names = "--first-seed", paramLabel = "SEED", description = "The first of them (default: ${DEFAULT-VALUE}).")
    private long firstSeed;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "How many to run at once (default: one for each core).")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--replay",
            paramLabel = "SEED",
            description = "Run this seed alone, and print its steps and the nodes' logs.")
    private @Nullable Long replay;

    @Option(names = "--counts", description = "Also print the nodes' counters, summed over the seeds.")
    private boolean counts;

    @Option(
            names = "--scale",
            paramLabel = "SERVERS",
            description = "Instead, count the messages and state of a cluster of this many tablet servers.")
    private @Nullable Integer scale;

    @Option(
            names = "--tablets",
            paramLabel = "N",
            description = "With --scale: how many tablets (default: 60 for each server).")
    private @Nullable Integer tablets;

    @Override
    public Integer call() {
        if (seeds < 1 || threads < 1 || (tablets != null && tablets < 1) || (scale != null && scale < 4)) {
            throw new ParameterException(
                    requireNonNull(spec).commandLine(),
                    "--seeds, --threads and --tablets must be at least 1, and --scale at least 4");
        }
        if (replay != null) {
            return replay(replay);
        }
        System.setProperty("org.slf4j.simpleLogger.defaultLogLevel", "off");
        if (scale != null) {
            ScaleRun.Size size = ScaleRun.Size.of(scale);
            var _ = new ScaleRun(tablets == null ? size : size.withTablets(tablets), System.out::println).run();
            return 0;
        }
        return campaign();
    }

    private int campaign() {
        Campaign campaign = Campaign.run(
                firstSeed,
                seeds,
                threads,
                (seed, failure) -> System.out.printf(
                        "seed %d failed: %s%n",
                        seed, failure.toString().lines().findFirst().orElseThrow()));
        campaign.counts().forEach((name, count) -> {
            if (counts || name.startsWith("simulation.")) {
                System.out.printf("%,16.0f  %s%n", count, name);
            }
        });

        System.out.printf(
                "%,d of %,d seeds passed.%s%n",
                seeds - campaign.failures().size(),
                seeds,
                campaign.failures().isEmpty() ? "" : " See one again with --replay SEED.");
        return campaign.failures().isEmpty() ? 0 : 1;
    }

    private static int replay(long seed) {
        try {
            System.out.printf(
                    "Seed %d passed, after %,d events.%n",
                    seed, Simulation.run(seed, System.out::println).events());
            return 0;
        } catch (AssertionError | RuntimeException failure) {
            System.out.print(Throwables.getStackTraceAsString(failure));
            return 1;
        }
    }
}
