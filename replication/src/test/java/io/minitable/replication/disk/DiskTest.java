package io.minitable.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theRealDiskAndItsTwinAgree(boolean real) {
        try (Disk disk = real ? new FileDisk(folder.resolve("new")) : new MemoryDisk()) {
            disk.write("x", 0, bytes("heLlo"));
            disk.write("x", 2, bytes("l"));
            disk.rename("x", "b");
            disk.sync("b");
            disk.truncate("b", 4);
            disk.write("b", 4, bytes("!"));
            disk.replace("a", bytes("old"));
            disk.replace("a", bytes("newer"));
            disk.write("c", 0, bytes("gone"));
            disk.delete("c");
            assertThat(disk.list()).containsExactly("a", "b");
            assertThat(disk.read("a", 0, (int) disk.size("a"))).isEqualTo(bytes("newer"));
            assertThat(disk.read("b", 2, 3)).isEqualTo(bytes("ll!"));
            assertThatThrownBy(() -> disk.read("b", 2, 4)).isInstanceOf(UncheckedIOException.class);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void aBookmarkOutlivesItsWriterButIsNoPartOfTheFolder() {
        try (Disk killed = new FileDisk(folder);
                Disk restarted = new FileDisk(folder)) {
            killed.setBookmark(new Bookmark(1, 10));
            killed.setBookmark(new Bookmark(1, 20));
            assertThat(folder).isEmptyDirectory();
            assertThat(restarted.bookmark()).contains(new Bookmark(1, 20));
            restarted.setBookmark(new Bookmark(3, 5));
            assertThat(restarted.bookmark()).contains(new Bookmark(3, 5));
            restarted.removeBookmark();
            assertThat(restarted.bookmark()).isEmpty();
        }
    }

    @Test
    void aFileThatCannotBeLookedAtIsNotLeftOutOfTheList() throws IOException {
        Files.createSymbolicLink(folder.resolve("loop"), folder.resolve("loop"));
        try (Disk disk = new FileDisk(folder)) {
            assertThat(disk.list()).containsExactly("loop");
        }
    }

    private static ByteBuffer bytes(String text) {
        return ByteBuffer.wrap(text.getBytes(StandardCharsets.UTF_8));
    }
}
