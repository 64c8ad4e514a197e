package io.minitable.workload.history;

import io.minitable.core.Rate;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code minitable excerpt}. */
@Command(
        name = "excerpt",
        description =
                "Copy from a history just what the check of its smaller samples needs, for gathering in one place.")
public final class ExcerptCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "DIR", description = "The folders that the workload wrote.")
    private List<Path> dirs = List.of();

    @Option(names = "--up-to", required = true, paramLabel = "RATE", description = "The largest sample to keep.")
    private Rate largest = Rate.parse("100%");

    @Option(names = "--into", required = true, paramLabel = "DIR", description = "The folder for the excerpt.")
    private Path into = Path.of("");

    @Override
    public Integer call() throws IOException {
        for (Path file : History.find(dirs, History.SUFFIX)) {
            copy(file);
        }
        return 0;
    }

    private static boolean isPointRead(Event event, Predicate<String> covered) {
        return event instanceof Event.SourceRead read
                && read.keys().equals(Event.Keys.only(read.keys().from()))
                && covered.test(read.keys().from());
    }

    private void copy(Path file) throws IOException {
        Event.Header header = History.header(file);
        BigDecimal percent =
                largest.percent().min(new BigDecimal(header.coverage().percent()));
        Coverage coverage =
                Coverage.ofSample(percent.toPlainString(), header.coverage().sites());
        Predicate<String> covered = coverage.keys();
        try (Recorder recorder = new Recorder(into, new Event.Header(header.format(), header.clock(), coverage))) {
            History.read(file, (_, event) -> {
                if (isNeeded(event, covered) || isPointRead(event, covered)) {
                    recorder.record(event);
                }
            });
        }
    }

    private boolean isNeeded(Event event, Predicate<String> covered) {
        return switch (event) {
            case Event.Write write -> covered.test(write.key());
            case Event.SampleRead read ->
                new BigDecimal(read.stamp().percentOfKeys()).compareTo(largest.percent()) <= 0;
            case Event.SourceRead _, Event.Header _ -> false;
        };
    }
}
