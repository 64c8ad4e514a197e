package io.minitable.query.fetch;

import io.micrometer.core.instrument.Counter;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.LiveSettings;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.PinResponse;
import io.minitable.protocol.PinnedTablets;
import io.minitable.rpc.Environment;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Takes snapshots of the source. A gateway has one. */
public final class Snapshots {
    private static final Duration RETRY_LIMIT = Duration.ofSeconds(30);
    private static final Duration RETRY_PAUSE = Duration.ofMillis(20);
    private static final Duration PATIENCE_STEP = Duration.ofMillis(250);

    private final Leases leases;
    private final Supplier<Duration> lifetime;
    private final Counter retries;

    /** Keys of a table, as ranges in order, of which there is at least one. */
    public record Wanted(Table table, List<KeyRange> ranges) {
        public static Wanted whole(Table table) {
            return new Wanted(table, List.of(KeyRange.ALL));
        }
    }

    public Snapshots(Environment environment) {
        this(environment, () -> environment.settings().get(LiveSettings.SNAPSHOT_LIFETIME));
    }

    public Snapshots(Environment environment, Duration lifetime) {
        this(environment, () -> lifetime);
    }

    private Snapshots(Environment environment, Supplier<Duration> lifetime) {
        this.leases = new Leases(environment);
        this.lifetime = lifetime;
        this.retries = Counter.builder("minitable.gateway.snapshot.retries")
                .description("Snapshots of the source begun again, as when tablets merged meanwhile")
                .register(environment.meters());
    }

    /** A snapshot with every write that was acknowledged before the call. The caller closes it. */
    public Snapshot take(List<Wanted> wanted, Cancellation cancellation) {
        return take(wanted, OptionalLong.empty(), new ExtraTables(Set.of()), cancellation);
    }

    /** The same of whole tables, and of as many of the extra ones as can be pinned soon. */
    Snapshot takeWhole(List<Table> needed, List<Table> extra, Cancellation cancellation) {
        Set<Long> extraIds = extra.stream().map(Table::id).collect(Collectors.toCollection(HashSet::new));
        needed.forEach(table -> extraIds.remove(table.id()));
        return take(
                Stream.concat(needed.stream(), extra.stream())
                        .map(Wanted::whole)
                        .toList(),
                OptionalLong.empty(),
                new ExtraTables(extraIds),
                cancellation);
    }

    /** A snapshot of a whole table that is no older than a time which has passed. An idle tablet's own may be that of its last write. */
    public Snapshot takeSince(long micros, Table table, Cancellation cancellation) {
        var _ = cancellation.await(TabletVersions.ask(table, Key.EMPTY, micros));
        return take(List.of(Wanted.whole(table)), cancellation);
    }

    /** The snapshot that this gateway or another has handed over. Drains of its servers wait until the caller closes it. */
    public Snapshot takeOver(PinnedTablets pins) {
        return new Snapshot(
                leases.takeOver(pins, lifetime.get()),
                pins.getTimestamp(),
                pins.getTabletsList().stream()
                        .map(tablet -> PinResponse.newBuilder()
                                .setTablet(tablet)
                                .setUnchangedSince(pins.getTimestamp())
                                .build())
                        .toList());
    }

    /** A snapshot at an earlier timestamp. Fails with 55000 if one of the tablets has been written to since. */
    Snapshot takeAt(long timestamp, List<Wanted> wanted, Cancellation cancellation) {
        return take(wanted, OptionalLong.of(timestamp), new ExtraTables(Set.of()), cancellation);
    }

    /** Two readers may each have filled a server that the other needs. One must let go, and stay away while the other tries. */
    private static Duration patience(int attempt) {
        return Duration.ofMillis(ThreadLocalRandom.current().nextLong(PATIENCE_STEP.toMillis() * (attempt + 1)));
    }

    private Snapshot take(List<Wanted> wanted, OptionalLong at, ExtraTables extras, Cancellation cancellation) {
        long giveUpNanos = System.nanoTime() + RETRY_LIMIT.toNanos();
        for (int attempt = 0; ; attempt++) {
            Leases.Lease lease = leases.open(lifetime.get());
            Optional<Snapshot> snapshot = Optional.empty();
            Duration pause = RETRY_PAUSE.multipliedBy(Math.min(attempt, 10));
            try {
                snapshot = new Pinning(lease, patience(attempt), extras, cancellation).run(wanted, at, attempt == 0);
            } catch (MinitableException refusal) {
                if (!Pinning.isForWantOfRoom(refusal) || System.nanoTime() - giveUpNanos > 0) {
                    throw refusal;
                }
                pause = patience(attempt);
            } finally {
                if (snapshot.isEmpty()) {
                    lease.release();
                }
            }
            if (snapshot.isPresent()) {
                return snapshot.get();
            }
            if (System.nanoTime() - giveUpNanos > 0) {
                throw SqlState.OVERLOADED.error(
                        "the tablets changed too fast to be read at one timestamp",
                        "Try again, or raise tablet.pin_bytes.");
            }
            retries.increment();
            cancellation.pause(pause);
        }
    }
}
