package io.minitable.node;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/**
 * Where RocksDB, DuckDB, Zstandard and Netty unpack their native code. That is the temporary folder, since a node must start on a full data
 * disk too. Hardened machines mount it read-only or {@code noexec}, and there it is {@code tmp} in the data folder.
 */
final class NativeLibraries {
    /** The JDK itself has read the first of them already, so only libraries and child processes follow it. */
    private static final List<String> FOLDER_PROPERTIES =
            List.of("java.io.tmpdir", "io.netty.native.workdir", "ZstdTempFolder");

    private NativeLibraries() {}

    /** Must be called before any of them is loaded, with the data folder locked. */
    static void chooseFolder(Path dataFolder) throws IOException {
        if (canRunTemporaryFiles()) {
            return;
        }
        Path own = dataFolder.toAbsolutePath().resolve("tmp");
        MoreFiles.deleteDirectoryContents(Files.createDirectories(own), RecursiveDeleteOption.ALLOW_INSECURE);
        FOLDER_PROPERTIES.forEach(property -> System.setProperty(property, own.toString()));
    }

    private static boolean canRunTemporaryFiles() {
        try {
            Path probe = Files.createTempFile(
                    "minitable-",
                    null,
                    PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
            boolean isExecutable = Files.isExecutable(probe);
            Files.delete(probe);
            return isExecutable;
        } catch (IOException _) {
            return false;
        }
    }
}
