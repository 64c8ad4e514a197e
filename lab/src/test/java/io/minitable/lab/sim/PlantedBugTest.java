package io.minitable.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.DynamicTest.dynamicTest;

import com.google.common.base.Throwables;
import java.io.IOException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.io.TempDir;

/**
 * The simulator is worth only what it can catch. For each bug, some seed has to fail with it, and to pass without it.
 *
 * <p>With {@code -Dplanted.renew=true} it searches longer, and writes the seeds that it finds into {@link PlantedBug}.
 */
class PlantedBugTest {
    private static final boolean RENEWS = Boolean.getBoolean("planted.renew");
    private static final int SEEDS = RENEWS ? 3_000 : 600;
    private static final Path BUGS = Path.of("src/test/java/io/minitable/lab/sim/PlantedBug.java");

    private record Catch(long seed, String how) {}

    /** Each bug runs on freshly loaded classes, which are slow until they are compiled. So several run at once. */
    @TestFactory
    Stream<DynamicTest> someSeedCatches(@TempDir Path folder) {
        ExecutorService hunters =
                Executors.newFixedThreadPool(Runtime.getRuntime().availableProcessors() / 6 + 1);
        List<DynamicTest> tests = Stream.of(PlantedBug.values())
                .map(bug -> {
                    Future<Optional<Catch>> found =
                            hunters.submit(() -> hunt(bug, Files.createDirectory(folder.resolve(bug.name()))));
                    return dynamicTest(bug.name(), () -> note(bug, found.get()));
                })
                .toList();
        hunters.shutdown();
        return tests.stream();
    }

    private static Optional<Catch> hunt(PlantedBug bug, Path folder) throws IOException, ReflectiveOperationException {
        try (URLClassLoader system = bug.plant(folder)) {
            Method failure =
                    system.loadClass(Simulation.class.getName()).getMethod("failure", long.class, boolean.class);
            return caughtBy(failure, bug, bug.likelySeed()).or(() -> search(failure, bug));
        }
    }

    private static void note(PlantedBug bug, Optional<Catch> found) throws IOException {
        assertThat(found).as("a seed that catches %s", bug).isPresent();
        Catch caught = found.orElseThrow();
        System.out.println(bug + ": seed " + caught.seed() + ": " + caught.how());
        if (RENEWS) {
            Files.writeString(
                    BUGS, Files.readString(BUGS).replaceFirst("(\\b" + bug + "\\(\\s*)\\d+", "$1" + caught.seed()));
        }
    }

    /** No seed begins after a catch. By itself, each thread of a stream would first finish its share. */
    private static Optional<Catch> search(Method failure, PlantedBug bug) {
        var caught = new AtomicReference<Catch>();
        bug.seeds().limit(SEEDS).boxed().toList().parallelStream()
                .filter(_ -> caught.get() == null)
                .forEach(seed -> caughtBy(failure, bug, seed).ifPresent(caught::set));
        return Optional.ofNullable(caught.get());
    }

    /** A broken promise, a node that halts on an invariant, an audit that finds drift, or a run that sticks. */
    private static Optional<Catch> caughtBy(Method failure, PlantedBug bug, long seed) {
        try {
            Optional<Throwable> outcome =
                    ((Optional<?>) failure.invoke(null, seed, bug.needsCommits())).map(Throwable.class::cast);
            outcome.ifPresent(thrown -> assertThat(Throwables.getCausalChain(thrown))
                    .as("a class that cannot be loaded twice would seem to catch every bug")
                    .noneMatch(LinkageError.class::isInstance));
            return outcome.filter(AssertionError.class::isInstance)
                    .filter(_ -> Simulation.failure(seed, bug.needsCommits()).isEmpty())
                    .map(thrown -> new Catch(
                            seed, thrown.getMessage().lines().findFirst().orElseThrow()));
        } catch (ReflectiveOperationException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
