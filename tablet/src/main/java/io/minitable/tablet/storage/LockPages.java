package io.minitable.tablet.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Set;
import java.util.WeakHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The memory in which one server's tablets keep their locked keys. Pages are on the heap while all locks together fit their share of it.
 * Beyond that they are mapped from files, which the kernel writes out if it needs the memory. So a commit's size is bounded by the disk.
 *
 * <p>A page reads the same wherever it lies, so replicas need not agree on that. Nothing here is durable: the files have no names, and the
 * locks are rebuilt from the staged rows at a start. A file's space is free once the collector has found all its pages unused. Any thread
 * may call.
 */
public final class LockPages {
    private static final Logger LOG = LoggerFactory.getLogger(LockPages.class);

    /** Smaller pages are those of small commits, each of which would keep a whole file alive. */
    private static final int LEAST_MAPPED_BYTES = 4 << 10;

    private static final int FILE_BYTES = 4 << 20;
    private static final ByteBuffer ZEROS = ByteBuffer.allocateDirect(64 << 10).asReadOnlyBuffer();

    private final long heapBytes;
    private final @Nullable Supplier<Path> newFileName;

    /** A tablet that is given up closes nothing, so its account goes when it is collected. */
    private final Set<Account> accounts = Collections.newSetFromMap(new WeakHashMap<>());

    /** The latest file, from its first unused byte on. */
    private ByteBuffer file = ByteBuffer.allocate(0);

    private boolean hasFailed;

    /** @param newFileName null to keep all pages on the heap */
    public LockPages(long heapBytes, @Nullable Supplier<Path> newFileName) {
        this.heapBytes = heapBytes;
        this.newFileName = newFileName;
    }

    public static LockPages onHeap() {
        return new LockPages(Long.MAX_VALUE, null);
    }

    public synchronized Account newAccount() {
        var account = new Account();
        accounts.add(account);
        return account;
    }

    /** One tablet's use of the pages. One thread at a time may change it. */
    public final class Account {
        private long lockedBytes;

        private Account() {}

        /** Notes about how much more, or less, its locks take. */
        public void add(long bytes) {
            lockedBytes += bytes;
        }

        /** A page of zeros. */
        public ByteBuffer take(int bytes) {
            return bytes < LEAST_MAPPED_BYTES ? ByteBuffer.allocate(bytes) : takeLarge(bytes);
        }

        public Account newSibling() {
            return newAccount();
        }
    }

    private synchronized ByteBuffer takeLarge(int bytes) {
        if (newFileName == null
                || accounts.stream().mapToLong(account -> account.lockedBytes).sum() <= heapBytes) {
            file = ByteBuffer.allocate(0);
            return ByteBuffer.allocate(bytes);
        }
        if (file.remaining() < bytes) {
            file = map(newFileName.get(), Math.max(bytes, FILE_BYTES));
        }
        ByteBuffer page = file.slice(file.position(), bytes);
        file.position(file.position() + bytes);
        return page;
    }

    /** A committed entry cannot be refused, so the heap stands in if the disk fails. Leaders stop staging on a disk that is nearly full. */
    private ByteBuffer map(Path name, int bytes) {
        try (FileChannel channel = FileChannel.open(name, CREATE_NEW, READ, WRITE, DELETE_ON_CLOSE)) {
            // A hole would get its block only when a page is first written, where a full disk is a fatal signal.
            for (int written = 0; written < bytes; ) {
                written += channel.write(ZEROS.duplicate());
            }
            hasFailed = false;
            return channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes);
        } catch (IOException e) {
            if (!hasFailed) {
                LOG.warn("Keeping locked keys on the heap, since no file can be made for them: {}", e.toString());
            }
            hasFailed = true;
            return ByteBuffer.allocate(bytes);
        }
    }
}
