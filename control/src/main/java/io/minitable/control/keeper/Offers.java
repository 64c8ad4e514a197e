package io.minitable.control.keeper;

import io.minitable.protocol.TableWatermark;
import io.minitable.protocol.WatermarkRecord;
import io.minitable.protocol.WatermarkReply;
import io.minitable.protocol.WatermarkWatch;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.methods.KeeperMethods;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Supplier;

/** Sends rises to the gateways that watch their tables, without waiting for a commit. An offer promises nothing, and may be lost. */
final class Offers {
    /** Longer than most dashboards' intervals, since a gateway among dozens may get few panels. */
    private static final Duration WATCH = Duration.ofMinutes(2);

    /** Rises that come sooner after a round share the next, so that the keeper sends at most 5,000 messages a second. */
    private static final Duration PAUSE_FOR_A_MESSAGE = Duration.ofNanos(200_000);

    private final Environment environment;
    private final Loop loop;
    private final Supplier<WatermarkReply.Builder> newReply;
    private final Function<WatermarkRecord, TableWatermark> describe;

    /** By table and address, when each watch was last renewed. */
    private final SortedMap<Long, SortedMap<String, Long>> watchedNanos = new TreeMap<>();

    private final SortedMap<Long, WatermarkRecord> unsent = new TreeMap<>();
    private boolean isScheduled;

    Offers(
            Environment environment,
            Supplier<WatermarkReply.Builder> newReply,
            Function<WatermarkRecord, TableWatermark> describe) {
        this.environment = environment;
        this.loop = environment.loop();
        this.newReply = newReply;
        this.describe = describe;
        loop.every(WATCH.dividedBy(4), this::endOldWatches);
    }

    void watch(WatermarkWatch watch) {
        for (long tableId : watch.getTableIdsList()) {
            watchedNanos.computeIfAbsent(tableId, _ -> new TreeMap<>()).put(watch.getAddress(), loop.nanoTime());
        }
    }

    private void endOldWatches() {
        long oldestNanos = loop.nanoTime() - WATCH.toNanos();
        watchedNanos.values().forEach(watches -> watches.values().removeIf(nanos -> nanos - oldestNanos < 0));
        watchedNanos.values().removeIf(Map::isEmpty);
    }

    void forget() {
        watchedNanos.clear();
        unsent.clear();
    }

    void add(WatermarkRecord rise) {
        if (watchedNanos.containsKey(rise.getTableId())) {
            unsent.put(rise.getTableId(), rise);
            if (!isScheduled) {
                isScheduled = true;
                loop.execute(this::send);
            }
        }
    }

    private void send() {
        SortedMap<String, WatermarkReply.Builder> messages = new TreeMap<>();
        unsent.forEach((tableId, rise) -> {
            TableWatermark table = describe.apply(rise);
            for (String address :
                    watchedNanos.getOrDefault(tableId, new TreeMap<>()).keySet()) {
                messages.computeIfAbsent(address, _ -> newReply.get()).addTables(table);
            }
        });
        unsent.clear();
        messages.forEach((address, offer) -> environment.rpc().send(address, KeeperMethods.OFFER, offer.build()));
        isScheduled = !messages.isEmpty();
        if (isScheduled) {
            loop.schedule(PAUSE_FOR_A_MESSAGE.multipliedBy(messages.size()), this::send);
        }
    }
}
