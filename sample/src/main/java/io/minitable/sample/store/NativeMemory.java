package io.minitable.sample.store;

import io.minitable.vector.block.Bytes;
import io.minitable.vector.block.Memory;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/** What a server's stores hold outside the heap and outside files: dictionaries, and short blocks. */
final class NativeMemory implements Memory {
    /** Closing an arena stops each thread for a moment, so less than this is left to the garbage collector. */
    private static final int MIN_ARENA_BYTES = 16 << 10;

    private final Leases leases;
    private final long budgetBytes;
    private final AtomicLong usedBytes = new AtomicLong();
    private final Map<Long, Arena> arenas = new ConcurrentHashMap<>();

    NativeMemory(Leases leases, long budgetBytes) {
        this.leases = leases;
        this.budgetBytes = budgetBytes;
    }

    @Override
    public Bytes allocate(int size) {
        return Bytes.of(allocateSegment(size));
    }

    @SuppressWarnings("MustBeClosedChecker")
    MemorySegment allocateSegment(long bytes) {
        usedBytes.addAndGet(bytes);
        if (bytes < MIN_ARENA_BYTES) {
            return Arena.ofAuto().allocate(bytes, Long.BYTES);
        }
        Arena arena = Arena.ofShared();
        MemorySegment segment = arena.allocate(bytes, Long.BYTES);
        arenas.put(segment.address(), arena);
        return segment;
    }

    @Override
    public void free(Bytes bytes) {
        leases.retire(0, () -> freeNow(bytes.segment()));
    }

    void freeNow(MemorySegment segment) {
        usedBytes.addAndGet(-segment.byteSize());
        Arena arena = arenas.remove(segment.address());
        if (arena != null) {
            arena.close();
        }
    }

    @Override
    public boolean hasRoom() {
        return usedBytes.get() < budgetBytes;
    }

    long usedBytes() {
        return usedBytes.get();
    }
}
