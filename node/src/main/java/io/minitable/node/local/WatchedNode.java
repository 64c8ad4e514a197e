package io.minitable.node.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** A node that a starting cluster waits for, with what it takes to say why it has stopped. */
record WatchedNode(LocalNode node, long earlierLogBytes, Optional<Process> launched) {
    private static final int STATUS_OF_SIGNALS = 128;
    private static final int MAX_LOG_LINES = 20;

    /** Starts the node unless it is running. */
    static WatchedNode launch(LocalNode node) throws IOException {
        long logBytes = node.logFile().toFile().length();
        return new WatchedNode(node, logBytes, node.launch());
    }

    boolean hasStopped() {
        return launched.map(process -> !process.isAlive())
                .orElseGet(() -> node.process().isEmpty());
    }

    /** How it ended, and the first error that it logged while it was watched. */
    String describeStop() throws IOException {
        String ending = launched.map(Process::exitValue)
                .map(status -> status > STATUS_OF_SIGNALS
                        ? "was ended by signal " + (status - STATUS_OF_SIGNALS)
                        : "exited with status " + status)
                .orElse("has stopped");
        List<String> errors = MoreFiles.asByteSource(node.logFile())
                .slice(earlierLogBytes, Long.MAX_VALUE)
                .asCharSource(UTF_8)
                .readLines()
                .stream()
                .filter(line -> !line.matches("\\S+ (INFO|WARN) .*"))
                .limit(MAX_LOG_LINES)
                .toList();
        return errors.isEmpty()
                ? "%s %s, with no error in %s".formatted(node.name(), ending, node.logFile())
                : "%s %s. From %s:\n  %s".formatted(node.name(), ending, node.logFile(), String.join("\n  ", errors));
    }
}
