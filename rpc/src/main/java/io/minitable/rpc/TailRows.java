package io.minitable.rpc;

import static java.util.Comparator.comparingDouble;

import io.minitable.protocol.TailRow;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.DoubleUnaryOperator;
import java.util.stream.Stream;

/**
 * Priority sampling of a column's rows by the square of their size. The largest are kept for certain and the others by a
 * known chance, so what is kept shows without bias how much of the tail any filter or group has. Samples of separate key
 * ranges merge by being put together, and thinned again.
 *
 * <p>Rows of infinite {@link #size} are drawn as equals, and apart from the others, which they would crowd out.
 */
public final class TailRows {
    /** What a column's tail may take, on one tablet server or on a gateway: 4,096 short rows. */
    public static final int MAX_BYTES = 1 << 20;

    private static final int LEAST_ROW_BYTES = 256;

    /** Odd, and so it spreads the hashes of any sample's rows over the whole range. */
    private static final long MIXER = 0x9E3779B97F4A7C15L;

    /** The rows of infinite size may take this part of the room, on top of it. */
    private static final int ROOM_TO_INFINITE = 4;

    private static final int THRESHOLDS_AN_OCTAVE = 32;

    private TailRows() {}

    /** The absolute value. It is infinite for NaN, and for a number so large that its priority would be. */
    public static double size(Number value, long keyHash) {
        double size = Math.abs(value.doubleValue());
        return Double.isFinite(size) && Double.isFinite(priority(size, keyHash)) ? size : Double.POSITIVE_INFINITY;
    }

    private static double drawnSize(double size) {
        return Double.isFinite(size) ? size : 1;
    }

    /** A row draws the same number for all its columns, so its chance to be in any of their tails is the highest one. */
    public static double priority(double size, long keyHash) {
        return drawnSize(size) / Math.sqrt((((keyHash * MIXER) >>> 11) + 1) * 0x1p-53);
    }

    public static double chance(TailRow row) {
        return Math.pow(Math.min(1, drawnSize(row.getSize()) / row.getThreshold()), 2);
    }

    public static boolean existsAt(TailRow row, long timestamp) {
        return row.getCommitTimestamp() <= timestamp && (row.getRemovedAt() == 0 || timestamp < row.getRemovedAt());
    }

    /** Tells the rows of one column's tail apart, and the versions of a row. The priority stands for the key, of whose hash it has 52 bits. */
    public static long versionId(TailRow row) {
        return mixed(Double.doubleToLongBits(row.getPriority()), row.getCommitTimestamp());
    }

    /** Equal only for rows that are equal in all their fields. */
    public static long id(TailRow row) {
        return mixed(mixed(versionId(row), row.getRemovedAt()), Double.doubleToLongBits(row.getThreshold()));
    }

    private static long mixed(long hash, long more) {
        return Long.rotateLeft(hash * MIXER, Integer.SIZE) + more;
    }

    public static int bytes(TailRow row) {
        return Math.max(LEAST_ROW_BYTES, row.getKey().size() + row.getValue().size());
    }

    /** The rows of finite size and the others, each {@link #thinned} by themselves. */
    public static List<TailRow> thinnedApart(Collection<TailRow> rows, long maxBytes) {
        return thinnedApart(rows, maxBytes, DoubleUnaryOperator.identity());
    }

    /**
     * The same with about 4% more rows at most, since each threshold is rounded down to a fixed step. So it stays the same while a few rows come and
     * go, and the other rows keep their {@linkplain #id ids}.
     */
    public static List<TailRow> thinnedSteadily(Collection<TailRow> rows, long maxBytes) {
        return thinnedApart(rows, maxBytes, least -> {
            double steps = Math.floor(THRESHOLDS_AN_OCTAVE * StrictMath.log(least) / StrictMath.log(2));
            return Math.min(least, StrictMath.pow(2, steps / THRESHOLDS_AN_OCTAVE));
        });
    }

    private static List<TailRow> thinnedApart(Collection<TailRow> rows, long maxBytes, DoubleUnaryOperator rounding) {
        List<TailRow> finite = new ArrayList<>();
        List<TailRow> infinite = new ArrayList<>();
        rows.forEach(row -> (Double.isFinite(row.getSize()) ? finite : infinite).add(row));
        List<TailRow> kept = new ArrayList<>(thinned(finite, maxBytes, rounding));
        kept.addAll(thinned(infinite, maxBytes / ROOM_TO_INFINITE, rounding));
        return kept;
    }

    /** The rows of the highest priority that fit, and at least one. The first to be left out is their new threshold. */
    public static List<TailRow> thinned(Collection<TailRow> rows, long maxBytes) {
        return thinned(rows, maxBytes, DoubleUnaryOperator.identity());
    }

    private static List<TailRow> thinned(Collection<TailRow> rows, long maxBytes, DoubleUnaryOperator rounding) {
        List<TailRow> sorted = new ArrayList<>(rows);
        sorted.sort(comparingDouble(TailRow::getPriority).reversed());
        long bytes = 0;
        for (int i = 0; i < sorted.size(); i++) {
            bytes += bytes(sorted.get(i));
            if (bytes > maxBytes && i > 0) {
                double threshold = rounding.applyAsDouble(sorted.get(i).getPriority());
                return Stream.concat(
                                sorted.stream().limit(i),
                                sorted.stream().skip(i).takeWhile(row -> row.getPriority() > threshold))
                        .map(row -> row.getThreshold() >= threshold
                                ? row
                                : row.toBuilder().setThreshold(threshold).build())
                        .toList();
            }
        }
        return sorted;
    }
}
