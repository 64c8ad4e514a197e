package io.minitable.cli.load;

import io.minitable.core.SqlState;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Finds the data files that some paths name. In a folder, Spark and Hive start the names of all else with _ or a dot. */
final class InputFiles {
    /** These tables keep the files of deleted and replaced rows, and only their logs say which those are. */
    private static final Set<String> TABLE_LOGS = Set.of("_delta_log", ".hoodie", "_spark_metadata");

    private InputFiles() {}

    /** Each file once, in the order of the paths and then of the names. */
    static List<Path> in(List<Path> paths) throws IOException {
        Map<Path, Path> byAbsolutePath = new LinkedHashMap<>();
        for (Path path : paths) {
            if (!Files.isRegularFile(path) && !Files.isDirectory(path)) {
                throw SqlState.INVALID_PARAMETER_VALUE.error(path + " is not a file or a folder");
            }
            List<Path> files = Files.isDirectory(path) ? below(path) : List.of(path);
            if (files.isEmpty()) {
                throw SqlState.INVALID_PARAMETER_VALUE.error(
                        path + " has no files", "Names that start with _ or a dot are left out.");
            }
            files.forEach(
                    file -> byAbsolutePath.putIfAbsent(file.toAbsolutePath().normalize(), file));
        }
        Set<Path> folders = new HashSet<>();
        for (Path file : byAbsolutePath.values()) {
            Path above = file.toRealPath().getParent();
            for (; above != null && folders.add(above); above = above.getParent()) {
                requireNoTableLog(above);
            }
        }
        return List.copyOf(byAbsolutePath.values());
    }

    private static List<Path> below(Path root) throws IOException {
        List<Path> files = new ArrayList<>();
        Files.walkFileTree(root, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
                boolean isPartition =
                        nameOf(folder).contains("=") && !nameOf(folder).startsWith(".");
                return folder.equals(root) || isPartition || !isHidden(folder)
                        ? FileVisitResult.CONTINUE
                        : FileVisitResult.SKIP_SUBTREE;
            }

            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                if (!isHidden(file)) {
                    files.add(file);
                }
                return FileVisitResult.CONTINUE;
            }
        });
        return files.stream().sorted().toList();
    }

    private static void requireNoTableLog(Path folder) {
        String[] icebergLog = folder.resolve("metadata").toFile().list((_, name) -> name.endsWith(".metadata.json"));
        if (TABLE_LOGS.stream().map(folder::resolve).anyMatch(Files::exists)
                || (icebergLog != null && icebergLog.length > 0)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    folder
                            + " is a Delta, Hudi or Iceberg table, or a Spark stream's, whose files may hold rows that it does not have",
                    "Write the table's rows to a folder of plain Parquet first.");
        }
    }

    private static boolean isHidden(Path path) {
        return nameOf(path).startsWith("_") || nameOf(path).startsWith(".");
    }

    private static String nameOf(Path path) {
        return String.valueOf(path.getFileName());
    }
}
