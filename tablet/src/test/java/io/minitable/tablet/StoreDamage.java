package io.minitable.tablet;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.minitable.tablet.storage.Store;
import io.minitable.tablet.storage.StoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Damages the files of a real store. */
final class StoreDamage {
    private StoreDamage() {}

    static Path largestFile(Path folder) throws IOException {
        return files(folder).stream()
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    }

    /** Flips a bit at that fraction of the file, and has the store find it. */
    static void flip(Store store, Path file, double place) throws IOException {
        byte[] bytes = Files.readAllBytes(file);
        bytes[(int) (bytes.length * place)] ^= 1;
        Files.write(file, bytes, StandardOpenOption.WRITE);
        int count = files(file.resolveSibling(".")).size();
        assertThatThrownBy(() -> IntStream.rangeClosed(0, 2 * count).forEach(_ -> store.scrub()))
                .isInstanceOf(StoreException.class);
    }

    private static List<Path> files(Path folder) throws IOException {
        try (Stream<Path> all = Files.list(folder)) {
            return all.filter(file -> file.toString().endsWith(".sst")).toList();
        }
    }
}
