package io.minitable.vector.heap;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class OneDoorTest {
    /** A primitive array whose length has more than constants in it, or a library's way to grow one. */
    private static final Pattern BYPASS = Pattern.compile(
            "new (boolean|byte|char|short|int|long|float|double)\\[[^]]*\\b[a-z][^]]*](?!\\[)|Arrays\\.copyOf\\(|(Ints|Longs)\\.ensureCapacity\\(");

    @Test
    void everyArrayThatGrowsWithTheDataComesFromHeap() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("src/main/java"))) {
            List<Path> sources = files.filter(file -> file.toString().endsWith(".java") && !file.endsWith("Heap.java"))
                    .toList();

            assertThat(sources)
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(BYPASS.matcher(Files.readString(file))
                                    .results()
                                    .map(MatchResult::group))
                            .as("arrays that should come from Heap.ints, Heap.copyOf or the like")
                            .isEmpty());
        }
    }
}
