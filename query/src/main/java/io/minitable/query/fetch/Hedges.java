package io.minitable.query.fetch;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.minitable.protocol.GroupsVersion;
import io.minitable.protocol.QueryPage;
import java.time.Duration;
import java.util.Optional;

/**
 * What a gateway knows about the price of a <i>hedge</i>: asking a shard's second replica while the first is late. The second has
 * seldom kept the result, so a refresh of 1 ms there is a scan of 100 ms. A query is therefore hedged only once it is late by as long
 * as the hedge would take, which costs at most twice the better choice. Any thread may call.
 */
final class Hedges {
    /** The CPU that one shard's hedges may take in a burst, as during a pause of its first replica. */
    private static final long MAX_DEBT_NANOS = Duration.ofSeconds(1).toNanos();

    /** In the long run they add at most a half to the shard's work, however many replicas are late. */
    private static final int WORK_FOR_A_HEDGE = 2;

    /** What a request costs a server beside the work that it reports. */
    private static final long REQUEST_NANOS = Duration.ofMillis(1).toNanos();

    /** After this long a shape goes back to its usual replica, so that the load evens out again. */
    private static final Duration STAY = Duration.ofMinutes(5);

    private static final int MAX_ENTRIES = 50_000;

    private final Cache<Family, Scan> scans =
            CacheBuilder.newBuilder().maximumSize(MAX_ENTRIES).build();
    private final Cache<Long, Long> debtNanosByShard =
            CacheBuilder.newBuilder().maximumSize(MAX_ENTRIES).build();
    private final Cache<Long, String> addressesByLineage = CacheBuilder.newBuilder()
            .maximumSize(MAX_ENTRIES)
            .expireAfterWrite(STAY)
            .build();

    /** The queries of one shard and rate that differ only in their constants. */
    record Family(long shardId, int hash) {}

    /** How long a scan takes from request to answer, and how much CPU. */
    record Scan(long wallNanos, long workNanos) {
        /** A slow server must not teach that scans are slow, so the time falls at once and rises in steps. */
        private Scan then(Scan latest) {
            return new Scan(Math.min(latest.wallNanos, 2 * wallNanos), (workNanos + latest.workNanos) / 2);
        }
    }

    /** Empty if this gateway has seen only refreshes. */
    Optional<Scan> scanOf(Family family) {
        return Optional.ofNullable(scans.getIfPresent(family));
    }

    /** Learns from an answer to a request that was no hedge. */
    void noteAnswer(Family family, QueryPage first, long wallNanos) {
        if (!first.getRefreshed()) {
            scans.asMap().merge(family, new Scan(wallNanos, first.getWorkNanos()), Scan::then);
        }
        long paid = (REQUEST_NANOS + first.getWorkNanos()) / WORK_FOR_A_HEDGE;
        debtNanosByShard.asMap().computeIfPresent(family.shardId, (_, debt) -> debt > paid ? debt - paid : null);
    }

    /** Charges a hedge of so much work to its shard, unless that has had its share. */
    synchronized boolean tryCharge(Family family, long workNanos) {
        boolean isAllowed = debtNanosByShard.asMap().getOrDefault(family.shardId, 0L) < MAX_DEBT_NANOS;
        if (isAllowed) {
            debtNanosByShard.asMap().merge(family.shardId, REQUEST_NANOS + workNanos, Long::sum);
        }
        return isAllowed;
    }

    /** Notes that this version has come from another replica than its shape's usual one. */
    void noteMove(GroupsVersion version, String address) {
        if (version.getLineage() != 0) {
            addressesByLineage.asMap().putIfAbsent(version.getLineage(), address);
        }
    }

    /** The replica that can send the changes since a version, unless that is the usual one. Any other would send everything. */
    Optional<String> holderOf(GroupsVersion version) {
        return Optional.ofNullable(addressesByLineage.getIfPresent(version.getLineage()));
    }
}
