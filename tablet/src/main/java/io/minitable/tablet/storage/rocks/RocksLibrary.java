package io.minitable.tablet.storage.rocks;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;

/** RocksDB's native library. Left to itself, RocksDB unpacks a copy that stays in the temporary folder after each crash. */
final class RocksLibrary {
    private RocksLibrary() {}

    static synchronized void load() {
        try {
            Path folder = Files.createTempDirectory("minitable-rocksdb-");
            NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
            RocksDB.loadLibrary();
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }
}
