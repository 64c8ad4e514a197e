package io.minitable.replication.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

@EnabledOnOs(OS.LINUX)
class BookmarkFileTest {
    private static final Bookmark BOOKMARK = new Bookmark(1, 10);

    @TempDir
    Path memory;

    @TempDir
    Path data;

    @Test
    void aStartRemovesOnlyBookmarksThatAreOldAndWhoseFolderIsGone() throws IOException {
        start("killed");
        Path killedFile = files().getFirst();
        byte[] killedBookmark = Files.readAllBytes(killedFile);
        BookmarkFile orphan = start("orphan");
        Path stranger = Files.writeString(memory.resolve("minitable-stranger"), "\0".repeat(40));
        for (Path file : files()) {
            Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        }
        BookmarkFile inAnotherContainer = start("unseen");
        Files.delete(data.resolve("orphan"));
        Files.delete(data.resolve("unseen"));

        BookmarkFile later = start("later");

        Files.createDirectory(data.resolve("orphan"));
        Files.createDirectory(data.resolve("unseen"));
        assertThat(orphan.read()).isEmpty();
        assertThat(killedFile).hasBinaryContent(killedBookmark);
        for (BookmarkFile kept : List.of(inAnotherContainer, later)) {
            assertThat(kept.read()).contains(BOOKMARK);
        }
        assertThat(files()).hasSize(4).contains(stranger);
    }

    @Test
    void aRemovedBookmarkIsMadeAgain() throws IOException {
        BookmarkFile file = start("node");
        Files.delete(files().getFirst());

        assertThat(file.keep()).isTrue();
        assertThat(file.read()).contains(BOOKMARK);
        file.write(new Bookmark(1, 20));
        assertThat(file.read()).contains(new Bookmark(1, 20));
    }

    @Test
    void aCopyThatIsPutBackLaterIsNotBelieved() throws IOException {
        BookmarkFile file = start("node");
        Path path = files().getFirst();
        byte[] copy = Files.readAllBytes(path);
        file.write(new Bookmark(1, 20));
        long laterMillis = Files.getLastModifiedTime(path).toMillis() + 200;
        while (Files.getLastModifiedTime(path).toMillis() < laterMillis) {
            Files.write(path, copy);
        }

        assertThat(file.read()).isEmpty();
    }

    private BookmarkFile start(String name) throws IOException {
        BookmarkFile file = new BookmarkFile(memory, Files.createDirectory(data.resolve(name)));
        file.write(BOOKMARK);
        return file;
    }

    private List<Path> files() throws IOException {
        try (Stream<Path> files = Files.list(memory)) {
            return files.toList();
        }
    }
}
