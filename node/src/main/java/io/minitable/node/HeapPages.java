package io.minitable.node;

import com.google.common.base.Stopwatch;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.HotSpotDiagnosticMXBean;
import io.minitable.vector.heap.Heap;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.management.ManagementFactory;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the system supply the pages of ZGC's heap before any thread needs them, and keeps the collector within few of them.
 *
 * <p>ZGC's heap is a file in memory, which grows under one lock. A virtual machine can take over two seconds for a gigabyte, and every
 * thread that needs a new page waits meanwhile. With {@code -Xms} a heap of 14 GB would put off the node's start for half a minute
 * instead. Reading the file supplies the same pages without that lock, and changes none.
 *
 * <p>Left alone, ZGC would walk through the whole heap before it collects, and use each page once in minutes. A host takes such idle pages
 * back, and every allocation then waits for it. So the collector aims at little more than what is alive. A burst may still use the rest.
 */
final class HeapPages {
    private static final Logger LOG = LoggerFactory.getLogger(HeapPages.class);
    private static final long STEP_BYTES = 64 << 20;

    /** The garbage that may gather is this, and half of what is alive. Dashboards fill it every 10 to 20 s. */
    private static final long LEAST_ROOM_BYTES = 1 << 30;

    private static final Duration BETWEEN_AIMS = Duration.ofMillis(500);

    /** ZGC plans to finish a collection before this part of the heap is full. The rest takes the bursts that it did not foresee. */
    private static final double PLANNED_SHARE = 0.75;

    private HeapPages() {}

    /** Does nothing unless the JVM has the options in {@code bin/jvm/own-machine.options}. */
    static void prepareInBackground() {
        if (Boolean.getBoolean("minitable.heap.prepare")) {
            Thread.ofPlatform().name("minitable-heap-pages").daemon().start(() -> {
                prepare();
                while (true) {
                    aimWithin(Long.MAX_VALUE);
                    Uninterruptibles.sleepUninterruptibly(BETWEEN_AIMS);
                }
            });
        }
    }

    private static void prepare() {
        Stopwatch time = Stopwatch.createStarted();
        try (FileChannel heap = FileChannel.open(heapFile())) {
            for (long ready = Runtime.getRuntime().totalMemory(); ready < heap.size(); ready += STEP_BYTES) {
                aimWithin(ready);
                try (Arena arena = Arena.ofConfined()) {
                    heap.map(FileChannel.MapMode.READ_ONLY, ready, Math.min(STEP_BYTES, heap.size() - ready), arena)
                            .load();
                }
            }
            LOG.info("The heap's {} MB are ready, after {}", heap.size() >> 20, time);
        } catch (IOException failure) {
            LOG.info("The heap will grow as it is needed: {}", failure.toString());
        }
    }

    private static void aimWithin(long readyBytes) {
        long bytes = Longs.min(readyBytes, Heap.survivingBytes() * 3 / 2 + LEAST_ROOM_BYTES, (long)
                (PLANNED_SHARE * (double) Runtime.getRuntime().maxMemory()));
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                .setVMOption("SoftMaxHeapSize", Long.toString(bytes));
    }

    /** Only Linux shows it. */
    private static Path heapFile() throws IOException {
        try (DirectoryStream<Path> descriptors =
                Files.newDirectoryStream(Path.of("/proc/self/fd"), HeapPages::isHeap)) {
            for (Path descriptor : descriptors) {
                return descriptor;
            }
        }
        throw new NoSuchFileException("the file of ZGC's heap");
    }

    private static boolean isHeap(Path descriptor) {
        try {
            return Files.readSymbolicLink(descriptor).toString().contains("java_heap");
        } catch (IOException closed) {
            return false;
        }
    }
}
