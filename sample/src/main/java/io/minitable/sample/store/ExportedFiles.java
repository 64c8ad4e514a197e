package io.minitable.sample.store;

import static java.nio.file.StandardOpenOption.READ;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.ExportedFile;
import io.minitable.sample.replica.StoreExport;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A manifest in memory, and the files that it names. They are held open, so the store may delete them meanwhile. */
final class ExportedFiles implements StoreExport {
    private static final Logger LOG = LoggerFactory.getLogger(ExportedFiles.class);

    /** Small enough that the collector treats it as an ordinary object. */
    private static final int PIECE_BYTES = 448 << 10;

    private final ByteString manifest;
    private final List<ExportedFile> files = new ArrayList<>();
    private final Map<String, Opened> opened = new HashMap<>();

    private record Opened(FileChannel channel, long sizeBytes) {}

    /** Takes the first so many bytes of each file, which never change. */
    ExportedFiles(byte[] manifest, Map<Path, Long> sizes) throws IOException {
        this.manifest = UnsafeByteOperations.unsafeWrap(manifest);
        list(Checkpoints.MANIFEST, manifest.length);
        try {
            for (Map.Entry<Path, Long> file : sizes.entrySet()) {
                String name = file.getKey().getFileName().toString();
                opened.put(name, new Opened(FileChannel.open(file.getKey(), READ), file.getValue()));
                list(name, file.getValue());
            }
        } catch (IOException e) {
            close();
            throw e;
        }
    }

    private void list(String name, long sizeBytes) {
        files.add(
                ExportedFile.newBuilder().setName(name).setSizeBytes(sizeBytes).build());
    }

    @Override
    public List<ExportedFile> files() {
        return files;
    }

    @Override
    public ByteString read(String name, long offset) {
        if (name.equals(Checkpoints.MANIFEST)) {
            return manifest.substring((int) offset, (int) Math.min(manifest.size(), offset + PIECE_BYTES));
        }
        Opened file = opened.get(name);
        if (file == null) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("the export has no file " + name);
        }
        byte[] piece = new byte[Math.clamp(file.sizeBytes - offset, 0, PIECE_BYTES)];
        try {
            int bytes = file.channel.read(ByteBuffer.wrap(piece), offset);
            if (bytes < 0) {
                throw SqlState.DATA_CORRUPTED.error("the file " + name + " of a sample store is cut short");
            }
            return UnsafeByteOperations.unsafeWrap(piece, 0, bytes);
        } catch (IOException e) {
            throw MinitableException.ofDisk("reading the file " + name + " of a sample store", e);
        }
    }

    @Override
    public void close() {
        opened.forEach((name, file) -> {
            try {
                file.channel.close();
            } catch (IOException e) {
                LOG.warn("The file {} of a sample store could not be closed", name, e);
            }
        });
    }
}
