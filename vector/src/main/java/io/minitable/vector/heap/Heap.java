package io.minitable.vector.heap;

import com.sun.management.HotSpotDiagnosticMXBean;
import io.minitable.rpc.memory.CacheBudget;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Makes every array whose length depends on the data or the query, once the thread's {@link Claimant}, if any, has been given room for it. */
public final class Heap {
    /** Smaller arrays are made at once, so that loops over batches pay nothing. */
    private static final int LEAST_CLAIM_BYTES = 2 << 10;

    /** References are not compressed under ZGC, or in a heap of 32 GB or more. */
    private static final long REFERENCE_BYTES =
            Boolean.parseBoolean(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                            .getVMOption("UseCompressedOops")
                            .getValue())
                    ? Integer.BYTES
                    : Long.BYTES;

    private static final HeapGauge GAUGE = new HeapGauge.OfProcess();

    private Heap() {}

    /** Names the process's caches, which from now on give way before a claim is refused. */
    public static void reclaimFrom(CacheBudget caches) {
        HeapRoom.OF_PROCESS.reclaimFrom(caches);
    }

    /** About what the collector has found alive. */
    public static long survivingBytes() {
        return GAUGE.oldBytes();
    }

    /** For memory that a library takes, or that lies in many small objects. */
    public static void claim(long bytes) {
        if (bytes >= LEAST_CLAIM_BYTES) {
            boolean _ = Claimant.take(bytes, () -> true);
        }
    }

    private static <A> A make(int length, long width, IntFunction<A> maker) {
        return length * width < LEAST_CLAIM_BYTES
                ? maker.apply(length)
                : Claimant.take(length * width, () -> maker.apply(length));
    }

    public static boolean[] booleans(int length) {
        return make(length, Byte.BYTES, boolean[]::new);
    }

    public static byte[] bytes(int length) {
        return make(length, Byte.BYTES, byte[]::new);
    }

    public static char[] chars(int length) {
        return make(length, Character.BYTES, char[]::new);
    }

    public static short[] shorts(int length) {
        return make(length, Short.BYTES, short[]::new);
    }

    public static int[] ints(int length) {
        return make(length, Integer.BYTES, int[]::new);
    }

    public static long[] longs(int length) {
        return make(length, Long.BYTES, long[]::new);
    }

    public static double[] doubles(int length) {
        return make(length, Double.BYTES, double[]::new);
    }

    public static byte[] copyOf(byte[] old, int length) {
        return copied(old, bytes(length), Math.min(old.length, length));
    }

    public static char[] copyOf(char[] old, int length) {
        return copied(old, chars(length), Math.min(old.length, length));
    }

    public static int[] copyOf(int[] old, int length) {
        return copied(old, ints(length), Math.min(old.length, length));
    }

    public static long[] copyOf(long[] old, int length) {
        return copied(old, longs(length), Math.min(old.length, length));
    }

    public static double[] copyOf(double[] old, int length) {
        return copied(old, doubles(length), Math.min(old.length, length));
    }

    public static <T extends @Nullable Object> T[] copyOf(T[] old, int length) {
        claim(REFERENCE_BYTES * length);
        return Arrays.copyOf(old, length);
    }

    private static <A> A copied(A from, A to, int count) {
        System.arraycopy(from, 0, to, 0, count);
        return to;
    }

    /** The array if it is long enough, and otherwise a copy with so many places to spare. */
    public static int[] ensureCapacity(int[] old, int length, int spare) {
        return old.length < length ? copyOf(old, length + spare) : old;
    }

    /** The array if it is long enough, and otherwise a copy with so many places to spare. */
    public static long[] ensureCapacity(long[] old, int length, int spare) {
        return old.length < length ? copyOf(old, length + spare) : old;
    }
}
