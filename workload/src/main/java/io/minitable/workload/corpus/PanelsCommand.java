package io.minitable.workload.corpus;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code minitable panels}. */
@Command(
        name = "panels",
        description = "Print every panel of a folder of dashboards as JSON, with one analyst's filters.")
public final class PanelsCommand implements Callable<Integer> {
    @Parameters(paramLabel = "FOLDER")
    private Path folder = Path.of("");

    @Option(names = "--seed", description = "Picks the analyst.")
    private long seed;

    @Option(names = "--elapsed-seconds", description = "How far the analyst's clock is past the generated rows.")
    private long elapsedSeconds;

    @Override
    public Integer call() throws IOException {
        Corpus corpus = Corpus.read(folder);
        Analyst analyst = new Analyst(corpus, seed);
        System.out.println(new ObjectMapper()
                .writeValueAsString(corpus.panels().stream()
                        .map(panel -> analyst.usual(panel, corpus.end().plusSeconds(elapsedSeconds)))
                        .toList()));
        return 0;
    }
}
