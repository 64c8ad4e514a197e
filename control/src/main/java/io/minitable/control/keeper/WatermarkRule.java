package io.minitable.control.keeper;

import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.Micros;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.BandReport;
import io.minitable.protocol.ClockEra;
import io.minitable.protocol.ReplicaReport;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.WatermarkRecord;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.Leads;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Works out how far a table's watermark may rise, and which bands become ready with it. */
final class WatermarkRule {
    /** The most that ready samples wait for a new band. Without any wait it might trail them for ever. */
    static final long NEARLY_CURRENT_MICROS = Micros.PER_SECOND / 2;

    /** How long smaller samples wait for the only replica of a larger one to come back. */
    private static final long WITHDRAWAL_MICROS = 3 * Micros.PER_SECOND;

    private WatermarkRule() {}

    /**
     * The next record, or empty if nothing changes. The watermark will be at least {@code current}. It rises only to a timestamp
     * that every tablet gave in this era of the clock, since any other could pass for newer than it is.
     */
    static Optional<WatermarkRecord> next(TableDescriptor table, Reports reports, long era, long current) {
        return rise(table, reports, era, current).or(() -> withdrawal(table, reports, era, current));
    }

    /**
     * The position of a shard because of which nothing can change, looking from the one at {@code first}: no replica of it has passed the
     * watermark in any band. Empty while a band is not ready, since one can become so at the present watermark.
     */
    static OptionalInt shardHeldAt(TableDescriptor table, Reports reports, long current, int first) {
        if (table.getBandsCount() == 0 || readyBands(table).size() < table.getBandsCount()) {
            return OptionalInt.empty();
        }
        for (int i = 0; i < table.getShardsCount(); i++) {
            int position = (first + i) % table.getShardsCount();
            ShardDescriptor shard = table.getShards(position);
            if (!shard.getBuilding() && !reports.hasPassed(shard, current)) {
                return OptionalInt.of(position);
            }
        }
        return OptionalInt.empty();
    }

    static boolean hasWatermark(Catalog.Table table) {
        return !readyBands(table.descriptor()).isEmpty();
    }

    /**
     * Catches up with what the samples reached before the clock's last break, which a forgotten history may have given out. Such a
     * timestamp has no known age, so it cannot pass for newer than it is.
     */
    static Optional<WatermarkRecord> beforeBreak(
            TableDescriptor table, Reports reports, long unbrokenSinceMicros, long current) {
        List<BandDescriptor> ready = readyBands(table);
        if (ready.isEmpty() || current >= unbrokenSinceMicros) {
            return Optional.empty();
        }
        long target = highestServed(table, reports, replica -> Span.of(replica, ready))
                .orElse(current);
        return target <= current || target >= unbrokenSinceMicros
                ? Optional.empty()
                : Optional.of(WatermarkRecord.newBuilder()
                        .setTableId(table.getId())
                        .setWatermark(target)
                        .setAgedSince(unbrokenSinceMicros)
                        .build());
    }

    /**
     * Raises the watermark of a table with no ready sample to a timestamp at which its source was read, so that its first sample
     * starts no lower. It stops once a band is complete, or that band would trail such reads for ever.
     */
    static Optional<WatermarkRecord> beforeFirstSample(
            TableDescriptor table, Reports reports, long era, long current, long readAt) {
        boolean isAnyComplete = bySampling(table.getBandsList()).stream()
                .anyMatch(bands ->
                        highestServed(table, reports, era, bands.subList(0, 1)).isPresent());
        return readAt <= current || isAnyComplete
                ? Optional.empty()
                : Optional.of(WatermarkRecord.newBuilder()
                        .setTableId(table.getId())
                        .setWatermark(readAt)
                        .build());
    }

    /** Goes on without each sampling's ready bands from the first that no replica in reach has all of. They become ready again as new ones do. */
    private static Optional<WatermarkRecord> withdrawal(
            TableDescriptor table, Reports reports, long era, long current) {
        List<BandDescriptor> ready = readyBands(table);
        if (isHeld(table, reports, ready)) {
            return Optional.empty();
        }
        List<BandDescriptor> held = new ArrayList<>();
        for (List<BandDescriptor> bands : bySampling(ready)) {
            for (BandDescriptor band : bands) {
                if (!isHeld(table, reports, with(held, band))) {
                    break;
                }
                held.add(band);
            }
        }
        long target = held.isEmpty()
                ? current
                : highestServed(table, reports, era, held).orElse(current);
        return target - current < WITHDRAWAL_MICROS
                ? Optional.empty()
                : Optional.of(WatermarkRecord.newBuilder()
                        .setTableId(table.getId())
                        .setWatermark(target)
                        .setAgedSince(agedSince(table, reports, target))
                        .addAllWithdrawnBandIds(ready.stream()
                                .filter(band -> !held.contains(band))
                                .map(BandDescriptor::getId)
                                .toList())
                        .build());
    }

    private static boolean isHeld(TableDescriptor table, Reports reports, List<BandDescriptor> bands) {
        return servingShards(table).stream()
                .noneMatch(shard -> reports.spans(shard, bands).isEmpty());
    }

    private static Optional<WatermarkRecord> rise(TableDescriptor table, Reports reports, long era, long current) {
        List<BandDescriptor> ready = new ArrayList<>(readyBands(table));
        WatermarkRecord.Builder next = WatermarkRecord.newBuilder().setTableId(table.getId());
        long target = ready.isEmpty()
                ? current
                : highestServed(table, reports, era, ready).orElse(current);
        long nearlyCurrent = target - NEARLY_CURRENT_MICROS;
        List<BandDescriptor> waiting = table.getBandsList().stream()
                .filter(band -> !ready.contains(band))
                .toList();
        boolean isAwaited = false;
        for (List<BandDescriptor> bands : bySampling(waiting)) {
            for (BandDescriptor band : bands) {
                OptionalLong joined = highestServed(table, reports, era, with(ready, band));
                if (joined.isEmpty() || joined.getAsLong() < nearlyCurrent) {
                    break;
                }
                if (joined.getAsLong() < current) {
                    isAwaited = true;
                    break;
                }
                target = joined.getAsLong();
                ready.add(band);
                next.addReadyBandIds(band.getId());
            }
        }
        // The watermark stands still until an awaited band reaches it. Other bands may still become ready.
        target = isAwaited && next.getReadyBandIdsCount() == 0 ? current : target;
        return target > current || next.getReadyBandIdsCount() > 0
                ? Optional.of(next.setWatermark(target)
                        .setAgedSince(agedSince(table, reports, target))
                        .build())
                : Optional.empty();
    }

    /** A backfill of one sampling holds up no band of another. */
    private static Collection<List<BandDescriptor>> bySampling(List<BandDescriptor> bands) {
        return bands.stream()
                .collect(Collectors.groupingBy(
                        band -> band.getHashes().getBy(), LinkedHashMap::new, Collectors.toList()))
                .values();
    }

    private static List<BandDescriptor> with(List<BandDescriptor> bands, BandDescriptor another) {
        return Stream.concat(bands.stream(), Stream.of(another)).toList();
    }

    /** What the replicas know of the timestamps after a watermark. Any later ones are given after the frontiers were. */
    static List<Long> leads(TableDescriptor table, Reports reports) {
        return eras(table, reports).map(ClockEra::getLeadsList).reduce(List.of(), Leads::merged);
    }

    private static Stream<ClockEra> eras(TableDescriptor table, Reports reports) {
        return servingShards(table).stream()
                .flatMap(shard -> reports.of(shard).stream())
                .flatMap(replica -> replica.getBandsList().stream())
                .map(BandReport::getEra);
    }

    /** The latest start of an era in any replica from which the watermark can have come. */
    private static long agedSince(TableDescriptor table, Reports reports, long watermark) {
        return eras(table, reports)
                .mapToLong(ClockEra::getSince)
                .filter(since -> since <= watermark)
                .max()
                .orElse(0);
    }

    /** A sampling's bands become ready in hash order, so these are the first few of each. */
    static List<BandDescriptor> readyBands(TableDescriptor table) {
        List<BandDescriptor> ready = new ArrayList<>();
        boolean isUnbroken = true;
        for (BandDescriptor band : table.getBandsList()) {
            isUnbroken = band.getReady() && (isUnbroken || band.getHashes().getFirst() == 0);
            if (isUnbroken) {
                ready.add(band);
            }
        }
        return ready;
    }

    static List<ShardDescriptor> servingShards(TableDescriptor table) {
        return table.getShardsList().stream()
                .filter(shard -> !shard.getBuilding())
                .toList();
    }

    private static OptionalLong highestServed(
            TableDescriptor table, Reports reports, long era, List<BandDescriptor> bands) {
        return highestServed(table, reports, replica -> Span.inEra(era, replica, bands));
    }

    private static OptionalLong highestServed(
            TableDescriptor table, Reports reports, Function<ReplicaReport, Optional<Span>> span) {
        KeyRangeMap<Boolean> served = new KeyRangeMap<>();
        List<List<Span>> ranges = new ArrayList<>();
        for (ShardDescriptor shard : servingShards(table)) {
            served.put(Messages.range(shard.getKeys()), true);
            ranges.add(reports.of(shard).stream()
                    .flatMap(replica -> span.apply(replica).stream())
                    .toList());
        }
        return served.gaps(KeyRange.ALL).isEmpty() ? highestInAll(ranges) : OptionalLong.empty();
    }

    /** The highest timestamp that lies in some span of every range. */
    static OptionalLong highestInAll(List<List<Span>> ranges) {
        long candidate = Long.MAX_VALUE;
        for (boolean lowered = true; lowered; ) {
            lowered = false;
            for (List<Span> spans : ranges) {
                OptionalLong highest = highestUpTo(spans, candidate);
                if (highest.isEmpty()) {
                    return highest;
                }
                lowered |= highest.getAsLong() < candidate;
                candidate = highest.getAsLong();
            }
        }
        return OptionalLong.of(candidate);
    }

    private static OptionalLong highestUpTo(List<Span> spans, long limit) {
        return spans.stream()
                .filter(span -> span.floor() <= Math.min(span.frontier(), limit))
                .mapToLong(span -> Math.min(span.frontier(), limit))
                .max();
    }
}
