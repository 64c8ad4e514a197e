package io.minitable.workload.servers;

import java.io.IOException;
import java.nio.charset.StandardCharsets;

/** Runs other programs. */
public final class Programs {
    private Programs() {}

    /** Waits for the program's end, and shows its output only if it failed. */
    public static void run(ProcessBuilder command) throws IOException {
        Process process = command.redirectErrorStream(true).start();
        String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new IOException(String.join(" ", command.command()) + " failed: " + output);
        }
    }
}
