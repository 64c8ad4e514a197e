package io.minitable.workload.check;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code minitable check}. */
@Command(
        name = "check",
        description =
                "Check a recorded history against the promises in docs/guarantees.md. Exits with 1 if it breaks one.")
public final class CheckCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "DIR", description = "The folders that the workload wrote.")
    private List<Path> dirs = List.of();

    @Option(
            names = "--own-keys",
            description =
                    "The folders are of only some parts of a workload: leave out the panels, which cover all keys.")
    private boolean ownKeys;

    @Option(names = "--max-write-seconds", paramLabel = "S", description = "Also fail if any write took longer.")
    private @Nullable Integer maxWriteSeconds;

    @Override
    public Integer call() throws IOException {
        Checker checker = Checker.of(dirs, ownKeys ? Checker.Scope.OWN_KEYS : Checker.Scope.WHOLE_TABLE);
        if (maxWriteSeconds != null) {
            checker.requireWritesWithin(Duration.ofSeconds(maxWriteSeconds));
        }
        Verdict verdict = checker.verdict();
        System.out.println(verdict);
        return verdict.passed() ? 0 : 1;
    }
}
