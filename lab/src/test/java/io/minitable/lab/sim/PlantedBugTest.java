package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The simulator is worth only what it can catch. These seeds all pass without a planted bug. */
class PlantedBugTest {
    private static final int SEEDS = 200;

    @ParameterizedTest
    @EnumSource
    void someSeedCatches(PlantedBug bug, @TempDir Path folder) throws IOException, ReflectiveOperationException {
        try (URLClassLoader system = bug.plant(folder)) {
            Method failure = system.loadClass(Simulation.class.getName()).getMethod("failure", long.class, boolean.class);
            long[] seeds = bug.seeds().limit(SEEDS).toArray();
            assertThat(seeds).contains(bug.likelySeed());
            Optional<String> caught = caughtBy(failure, bug.likelySeed()).or(() -> search(failure, seeds));
            assertThat(caught).isPresent();
            System.out.println(bug + ": " + caught.orElseThrow());
        }
    }

    /** No seed begins after a catch. By itself, each thread of a stream would first finish its share. */
    private static Optional<String> search(Method failure, long[] seeds) {
        var caught = new AtomicReference<String>();
        Arrays.stream(seeds)
                .parallel()
                .filter(_ -> caught.get() == null)
                .forEach(seed -> caughtBy(failure, seed).ifPresent(caught::set));
        return Optional.ofNullable(caught.get());
    }

    /** A broken promise, a node that halts on an invariant, an audit that finds drift, or a run that sticks. */
    private static Optional<String> caughtBy(Method failure, long seed) {
        try {
            Optional<Throwable> outcome = ((Optional<?>) failure.invoke(null, seed, false)).map(Throwable.class::cast);
            outcome.ifPresent(thrown -> assertThat(Throwables.getCausalChain(thrown))
                    .as("a class that cannot be loaded twice would seem to catch every bug")
                    .noneMatch(LinkageError.class::isInstance));
            return outcome.filter(AssertionError.class::isInstance)
                    .map(thrown -> "seed " + seed + ": "
                            + thrown.getMessage().lines().findFirst().orElseThrow());
        } catch (ReflectiveOperationException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
