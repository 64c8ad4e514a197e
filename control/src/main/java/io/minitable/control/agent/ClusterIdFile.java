package io.minitable.control.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.core.DurableFiles;
import io.minitable.core.SqlState;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Keeps the cluster's id in a text file of the data folder. */
final class ClusterIdFile implements ClusterIdStore {
    private static final String CONTENT = "format=1\ncluster=%s\n";
    private static final Pattern EXPECTED = Pattern.compile(CONTENT.formatted("([0-9a-f]{16})"));

    private final Path file;

    ClusterIdFile(Path folder) {
        this.file = folder.resolve("cluster-id");
    }

    @Override
    public long read() throws IOException {
        if (Files.notExists(file)) {
            return NONE;
        }
        Matcher content = EXPECTED.matcher(Files.readString(file));
        if (!content.matches()) {
            throw SqlState.DATA_CORRUPTED.error(file + " is damaged, or was written by another version of Minitable");
        }
        return HexFormat.fromHexDigitsToLong(content.group(1));
    }

    @Override
    public void write(long clusterId) throws IOException {
        DurableFiles.replace(
                file, CONTENT.formatted(HexFormat.of().toHexDigits(clusterId)).getBytes(UTF_8));
    }
}
