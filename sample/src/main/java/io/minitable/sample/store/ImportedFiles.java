package io.minitable.sample.store;

import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.protobuf.ByteString;
import io.minitable.core.DurableFiles;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.duckdb.Folders;
import io.minitable.protocol.ExportedFile;
import io.minitable.sample.replica.StoreImport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.regex.Pattern;

/** Gathers another replica's files in a folder beside the store's, which takes the store's name once it is sound. */
final class ImportedFiles implements StoreImport {
    private static final Pattern NAME = Pattern.compile("\\w+(\\.\\w+)?");

    private final Path draft;
    private final Path store;

    ImportedFiles(Path draft, Path store) {
        Folders.delete(draft);
        this.draft = Folders.create(draft);
        this.store = store;
    }

    @Override
    public void append(ExportedFile file, ByteString piece) {
        if (!NAME.matcher(file.getName()).matches()) {
            throw SqlState.DATA_CORRUPTED.error("a sample store has no file such as " + file.getName());
        }
        Path path = draft.resolve(file.getName());
        try (FileChannel channel = FileChannel.open(path, CREATE, APPEND)) {
            for (ByteBuffer left = piece.asReadOnlyByteBuffer(); left.hasRemaining(); ) {
                channel.write(left);
            }
            if (channel.size() >= file.getSizeBytes()) {
                channel.force(true);
            }
        } catch (IOException e) {
            throw MinitableException.ofDisk("writing " + path, e);
        }
    }

    @Override
    public void install() {
        ColumnStorage.verify(draft);
        try {
            DurableFiles.sync(draft);
            Folders.delete(store);
            Files.move(draft, store, StandardCopyOption.ATOMIC_MOVE);
            DurableFiles.syncEntryOf(store);
        } catch (IOException e) {
            throw MinitableException.ofDisk("installing " + store, e);
        }
    }

    @Override
    public void close() {
        Folders.delete(draft);
    }
}
