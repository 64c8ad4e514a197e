package io.minitable.tablet.storage.rocks;

import static java.lang.foreign.ValueLayout.JAVA_LONG;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import org.rocksdb.NativeLibraryLoader;
import org.rocksdb.RocksDB;
import org.rocksdb.WriteBatch;

/** RocksDB's native library. Left to itself, RocksDB unpacks a copy that stays in the temporary folder after each crash. */
final class RocksLibrary {
    /** The only size that RocksDB has. */
    private static final long BATCH_CHECKSUM_BYTES = 8;

    private RocksLibrary() {}

    static synchronized void load() {
        try {
            Path folder =
                    Files.createTempDirectory(Path.of(System.getProperty("java.io.tmpdir")), "minitable-rocksdb-");
            NativeLibraryLoader.getInstance().loadLibrary(folder.toString());
            RocksDB.loadLibrary();
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }

    /** A function of RocksDB's C interface, which the library has too, for what the Java binding lacks. */
    @SuppressWarnings("restricted")
    static MethodHandle function(String name, FunctionDescriptor signature) {
        return Linker.nativeLinker().downcallHandle(SymbolLookup.loaderLookup().findOrThrow(name), signature);
    }

    /**
     * A batch that keeps a checksum of each edit until the memtable has its own. The C interface's batch is a struct that holds
     * nothing but the C++ one, so the Java binding can own it.
     */
    static WriteBatch newProtectedBatch() {
        try {
            long handle = (long) function(
                            "rocksdb_writebatch_create_with_params",
                            FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG))
                    .invokeExact(0L, 0L, BATCH_CHECKSUM_BYTES, 0L);
            var owning = WriteBatch.class.getDeclaredConstructor(long.class, boolean.class);
            owning.setAccessible(true);
            return owning.newInstance(handle, true);
        } catch (Throwable e) {
            throw new LinkageError("RocksDB's binding has changed", e);
        }
    }
}
