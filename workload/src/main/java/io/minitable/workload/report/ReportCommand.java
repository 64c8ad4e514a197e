package io.minitable.workload.report;

import io.minitable.core.SqlState;
import io.minitable.workload.history.History;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.zip.DataFormatException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code minitable report}. */
@Command(name = "report", description = "Add up the measurements of a workload's parts.")
public final class ReportCommand implements Callable<Integer> {
    @Parameters(arity = "1..*", paramLabel = "DIR", description = "The folders that the workload wrote.")
    private List<Path> dirs = List.of();

    @Option(names = "--timeline", description = "Print CSV, with a line for each second.")
    private boolean timeline;

    @Option(
            names = "--from",
            paramLabel = "SECONDS",
            description = "Leave out the durations before this second of the timeline. Counts stay whole.")
    private long fromSecond;

    @Option(names = "--until", paramLabel = "SECONDS", description = "Leave out those from this second on.")
    private long untilSecond = Long.MAX_VALUE;

    @Option(names = "--compare", description = "Print CSV, with a line for each folder.")
    private boolean compare;

    @Override
    public Integer call() throws IOException, DataFormatException {
        if (compare) {
            Comparison comparison = new Comparison(read(dirs));
            System.out.println(comparison.header());
            for (Path dir : dirs) {
                System.out.println(comparison.line(dir.getFileName().toString(), read(List.of(dir))));
            }
        } else {
            System.out.print(timeline ? Report.timeline(read(dirs)) : Report.summary(read(dirs)));
        }
        return 0;
    }

    private Measurements read(List<Path> dirs) throws IOException, DataFormatException {
        Measurements all = new Measurements();
        for (Path file : History.find(dirs, Measurements.SUFFIX)) {
            all.load(file);
        }
        all.keepOnly(fromSecond, untilSecond);
        if (all.bySecond("").isEmpty()) {
            throw SqlState.UNDEFINED_OBJECT.error("nothing was measured in those seconds");
        }
        return all;
    }
}
