package io.minitable.query.gather;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.minitable.core.KeyRange;
import io.minitable.core.SqlState;
import io.minitable.planner.Read;
import io.minitable.protocol.Baseline;
import io.minitable.protocol.GroupChanges;
import io.minitable.protocol.Subscription;
import io.minitable.query.fetch.Feed;
import io.minitable.query.fetch.SampleFetcher;
import io.minitable.query.fetch.Shards;
import io.minitable.query.gather.Replies.Reply;
import io.minitable.query.gather.StandingResult.Copy;
import io.minitable.query.gather.StandingResult.Fetch;
import io.minitable.query.gather.StandingResults.Outcome;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Fragments;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.Step;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.rewrite.Trees;
import io.minitable.vector.heap.Claimant;
import io.minitable.vector.scan.ShapeCache;
import io.minitable.vector.scan.Unsupported;
import io.minitable.vector.standing.MergedGroups;
import io.minitable.vector.standing.RowsAsChanges;
import io.minitable.vector.standing.SummaryColumns;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One query's turn at a {@link StandingResult}, in which it brings that to its own watermark and window.
 *
 * <p>Nothing is changed until every shard has answered, so a lost reply or a failed shard leaves the result as it was. A failure while
 * the answers are merged drops it.
 */
final class Visit implements AutoCloseable {
    private static final int MAX_ROWS_PAUSE = 64;

    /** An update that needs this share of the spare memory is a large build. */
    private static final int LARGE_SHARE = 16;

    private static final Duration LARGE_BUILD_PATIENCE = Duration.ofSeconds(10);
    private static final Duration CHECK_INTERVAL = Duration.ofMillis(50);

    /** The objects of a column or of a shard's copy of it, without their arrays. */
    private static final int COLUMN_BYTES = 150;

    private final StandingResults owner;

    /** Null for a draft, which no query can find. */
    private final ShapeCache<StandingResult>.@Nullable Entry entry;

    private final StandingResult result;
    private final Read.Partial read;
    private final Shards shards;
    private final Claim growth;
    private final long arrivalNanos = System.nanoTime();
    private final long startNanos;
    private final long startBytes;
    /** Of the keys and totals that are being merged. */
    private long answerBytes;

    /** Of the counted values that have been read, and that the result does not count yet. */
    private long pairBytes;

    private boolean isLargeBuild;
    private boolean isUpkeep;

    Visit(StandingResults owner, ShapeCache<StandingResult>.Entry entry, Read.Partial read, Shards shards) {
        this(owner, entry, entry.value(), read, shards);
    }

    private Visit(
            StandingResults owner,
            ShapeCache<StandingResult>.@Nullable Entry entry,
            StandingResult result,
            Read.Partial read,
            Shards shards) {
        this.owner = owner;
        this.entry = entry;
        this.result = result;
        this.read = read;
        this.shards = shards;
        this.growth = owner.memory().claim(Use.SPARE);
        if (!result.lock.tryLock()) {
            shards.queueFor(result.lock);
        }
        this.startNanos = System.nanoTime();
        this.startBytes = result.sizeBytes();
    }

    StandingResult result() {
        return result;
    }

    /**
     * The groups of a fragment without states, as one {@link Feed.Chunk.Columnar} that has them all. If a shard has more than so many, or
     * there is no room, it gives each shard's plain rows instead, to which the fragment's {@code HAVING} and top apply.
     */
    Feed groups(Fragment fragment, int maxGroups) {
        if (maxGroups == 0 || result.rowsPauseLeft > 0) {
            result.rowsPauseLeft = Math.max(0, result.rowsPauseLeft - 1);
            owner.count(Outcome.ROWS, shards.partsOf(read).size());
            return shards.rowsOf(read.with(fragment));
        }
        try (var replies = new Replies(read.with(fragment), shards)) {
            Copy copy = update(replies, fragment, maxGroups, null);
            if (copy != null) {
                result.rowsPause = 0;
                return lend(copy);
            }
            replies.ask(
                    replies.shardsWhose(reply -> !reply.isRows()), _ -> Subscription.getDefaultInstance(), List.of());
            turnToRows();
            owner.count(Outcome.ROWS, shards.partsOf(read).size());
            return replies.handOver();
        } catch (Rounds.NoRoom _) {
            turnToRows();
            return groups(fragment, 0);
        }
    }

    private void turnToRows() {
        result.forgetGroups();
        result.rowsPauseLeft = result.rowsPause;
        result.rowsPause = Math.clamp(2L * result.rowsPause, 1, MAX_ROWS_PAUSE);
    }

    /** Updates the groups of a fragment with states. A shard that has more than so many sends those of the fragment's top. */
    Copy summarized(Fragment fragment, int maxGroups, Supplier<SummaryColumns> summaries) {
        try (var replies = new Replies(read.with(fragment), shards)) {
            return requireNonNull(update(replies, fragment, maxGroups, summaries));
        }
    }

    Feed lend(Copy copy) {
        return copy.loan.lend(copy.groups.page());
    }

    /** Brings the groups to this query's version. Without summaries it leaves plain rows in the replies, and gives null if there are any. */
    private @Nullable Copy update(
            Replies replies, Fragment fragment, int maxGroups, @Nullable Supplier<SummaryColumns> summaries) {
        List<KeyRange> parts = shards.partsOf(read);
        Copy copy = copyFor(fragment, parts, summaries);
        if (isShared(copy, fragment, parts)) {
            owner.count(Outcome.SHARED, parts.size());
            return copy;
        }
        BooleanSupplier leavesRows = () -> summaries == null && replies.has(Reply::isRows);
        ask(replies, IntStream.range(0, parts.size()), copy, fragment, maxGroups);
        if (!leavesRows.getAsBoolean() && !canTake(replies, copy, parts)) {
            result.forgetGroups();
            copy = copyFor(fragment, parts, summaries);
            ask(replies, replies.shardsWhose(reply -> !reply.isWhole()), copy, fragment, maxGroups);
        }
        if (leavesRows.getAsBoolean()) {
            return null;
        }
        if (!merge(replies, parts, copy, fragment)) {
            result.hasCancellingSums = true;
            return update(replies, fragment, maxGroups, summaries);
        }
        return copy;
    }

    /** Brings the groups to the shards' watermark with the parameters that they have, for no query. If that is dear, it drops them. */
    void keepUp() {
        isUpkeep = true;
        Copy copy = result.copy;
        List<KeyRange> parts = shards.partsOf(read);
        if (copy == null || !canUpdate(copy, parts)) {
            return;
        }
        Fragment fragment = requireNonNull(copy.latest).fragment();
        try (var replies = new Replies(read.with(fragment), shards)) {
            ask(replies, IntStream.range(0, parts.size()), copy, fragment, Integer.MAX_VALUE);
            if (replies.has(Reply::isWhole) || !canTake(replies, copy, parts)) {
                result.forgetGroups();
            } else {
                boolean _ = merge(replies, parts, copy, fragment);
            }
        }
    }

    /** Fetches all of a result's groups again, for no query. Queries go on with the old copy until the new one takes its place. */
    static void renew(
            StandingResults owner, ShapeCache<StandingResult>.Entry entry, Copy old, Read.Partial read, Shards shards) {
        SummaryColumns summaries = old.summaries;
        try (var draft = new Visit(owner, null, new StandingResult(), read, shards);
                var replies = new Replies(read, shards)) {
            draft.result.hasCancellingSums = !old.groups.isSigned();
            Copy fresh = draft.update(
                    replies, read.fragment(), Integer.MAX_VALUE, summaries == null ? null : summaries::emptyTwin);
            if (fresh != null && (fresh.summaries == null || fresh.summaries.isResolved())) {
                try (var visit = new Visit(owner, entry, read, shards)) {
                    visit.replace(old, fresh);
                }
            }
        }
    }

    private void replace(Copy old, Copy fresh) {
        isUpkeep = true;
        if (old.equals(result.copy)) {
            result.forgetGroups();
            result.copy = fresh;
        }
    }

    /**
     * Whether the replies lead from the copy to this query's version. Their differences must start from the very rows that the copy was
     * made of. Those of another replica are the same unless one of the two is wrong, or the source has lost writes.
     */
    private boolean canTake(Replies replies, Copy copy, List<KeyRange> parts) {
        if (copy.latest == null) {
            return true;
        }
        Map<KeyRange, Long> held = new HashMap<>(copy.latest.digests());
        long offered = 0;
        for (int shard = 0; shard < parts.size(); shard++) {
            Reply reply = replies.of(shard);
            if (!reply.isWhole()) {
                offered += reply.baselineDigest();
            } else if (!copy.groups.canReplaceParts() || held.remove(parts.get(shard)) == null) {
                return false;
            }
        }
        if (offered != held.values().stream().mapToLong(Long::longValue).sum()) {
            owner.count(Outcome.MISMATCHED, parts.size());
            return false;
        }
        return true;
    }

    private static boolean canUpdate(Copy copy, List<KeyRange> parts) {
        return copy.latest != null && !copy.lifetime.isOver() && copy.groups.follow(parts);
    }

    /** The kept groups if they can be updated, and otherwise empty ones. */
    private Copy copyFor(Fragment fragment, List<KeyRange> parts, @Nullable Supplier<SummaryColumns> summaries) {
        boolean isSigned =
                !result.hasCancellingSums && fragment.aggregates().stream().allMatch(PartialAggregate::isAdditive);
        Copy copy = result.copy;
        if (copy != null && copy.groups.isSigned() == isSigned && canUpdate(copy, parts)) {
            return copy;
        }
        result.forgetGroups();
        try {
            SummaryColumns columns = summaries == null ? null : summaries.get();
            result.copy = new Copy(
                    new MergedGroups(fragment, parts, isSigned, columns), columns, owner.newLifetime(), owner.memory());
            return result.copy;
        } catch (Unsupported _) {
            throw new Rounds.NoRoom(SqlState.LIMIT_EXCEEDED.error("groups with such keys cannot be merged in memory"));
        }
    }

    /** Whether another query has fetched just what this one wants, while this one waited. */
    private boolean isShared(Copy copy, Fragment fragment, List<KeyRange> parts) {
        Fetch latest = copy.latest;
        return latest != null
                && latest.endNanos() - arrivalNanos > 0
                && !copy.groups.hasChanges()
                && latest.watermark() == shards.watermark()
                && latest.digests().keySet().asList().equals(parts)
                && latest.read().table().equals(read.table())
                && latest.fragment().equals(fragment);
    }

    /** Asks some shards for the difference from the copy's version, or for everything if it has none. */
    private void ask(Replies replies, IntStream numbers, Copy copy, Fragment fragment, int maxGroups) {
        var subscription = Subscription.newBuilder()
                .setMaxGroups(maxGroups)
                .setIsSigned(copy.groups.isSigned())
                .setWantsDigests(true);
        Fetch known = copy.latest;
        if (known == null) {
            replies.ask(numbers, _ -> subscription.build(), List.of());
            return;
        }
        var baseline = Baseline.newBuilder().setWatermark(known.watermark());
        if (!known.fragment().equals(fragment)) {
            baseline.setQuery(Fragments.encode(known.fragment()));
        }
        try {
            replies.ask(
                    numbers,
                    shard -> subscription
                            .setBaseline(baseline.setLacksTotals(copy.groups.lacksTotals(shard)))
                            .build(),
                    known.fragment().joins().stream().map(Step.Join::side).toList());
        } catch (SampleFetcher.Unanswered failure) {
            // A replica waits to reach a later baseline, and never does if the cluster has gone back in time.
            if (known.watermark() > shards.watermark()) {
                result.forgetGroups();
            }
            throw failure;
        }
    }

    /** It drops the groups if it fails, or if they are no longer sure, and then gives false. */
    private boolean merge(Replies replies, List<KeyRange> parts, Copy copy, Fragment fragment) {
        boolean isMerged = false;
        try {
            List<GroupChanges> answers = IntStream.range(0, parts.size())
                    .mapToObj(shard -> changesOf(replies.of(shard), fragment))
                    .toList();
            isMerged = Claimant.run(() -> apply(answers, copy), Visit::noRoom);
            copy.latest = replies.has(Reply::isRows)
                    ? null
                    : new Fetch(read.with(fragment), replies.digestsOf(parts), shards.watermark(), System.nanoTime());
            return isMerged;
        } finally {
            answerBytes = 0;
            pairBytes = 0;
            if (!isMerged) {
                result.forgetGroups();
            }
        }
    }

    private boolean apply(List<GroupChanges> answers, Copy copy) {
        copy.groups.apply(answers, this::makeRoom);
        if (copy.groups.hasChanges() && copy.loan.hasReaders()) {
            long bytes = copy.groups.page().sizeBytes();
            makeRoom(bytes);
            copy.loan.disown(bytes);
            copy.loan = new Loan(owner.memory());
            copy.groups.detach();
        }
        return copy.groups.settle(shards::check);
    }

    private static Rounds.NoRoom noRoom() {
        return new Rounds.NoRoom(ValueCounts.tooLarge());
    }

    private GroupChanges changesOf(Reply reply, Fragment fragment) {
        var all = GroupChanges.newBuilder();
        owner.count(reply.isRows() ? Outcome.ROWS : reply.isWhole() ? Outcome.WHOLE : Outcome.CHANGES, 1);
        RowsAsChanges rows = reply.isRows() ? new RowsAsChanges(fragment) : null;
        for (Feed.Chunk chunk = reply.chunks().next();
                chunk != null;
                chunk = reply.chunks().next()) {
            GroupChanges changes =
                    rows == null ? ((Feed.Chunk.Encoded) chunk).batch().getChanges() : rows.next(chunk.rows());
            all.mergeFrom(changes);
            // A page's strings are copied into a dictionary.
            answerBytes += 2
                    * Stream.concat(changes.getKeysList().stream(), changes.getTotalsList().stream())
                            .mapToLong(ByteString::size)
                            .sum();
            pairBytes +=
                    changes.getPairsList().stream().mapToLong(ByteString::size).sum();
            makeRoom(pairBytes);
        }
        return all.build();
    }

    /** What the result has grown by is spare memory until the cache counts it. */
    private void makeRoom(long moreBytes) {
        shards.check();
        long bytes = Math.max(0, result.sizeBytes() + answerBytes + moreBytes - startBytes);
        boolean isLarge = bytes > owner.memory().limitBytes(Use.SPARE) / LARGE_SHARE;
        for (long waits = LARGE_BUILD_PATIENCE.dividedBy(CHECK_INTERVAL);
                isLarge && !isLargeBuild && waits > 0;
                waits--) {
            isLargeBuild = Uninterruptibles.tryAcquireUninterruptibly(owner.largeBuilds(), CHECK_INTERVAL);
            shards.check();
        }
        if ((isLarge && !isLargeBuild) || !growth.tryResize(bytes)) {
            throw noRoom();
        }
    }

    @Override
    public void close() {
        try (growth) {
            if (entry != null) {
                weighIn(entry);
            }
        } finally {
            if (isLargeBuild) {
                owner.largeBuilds().release();
            }
            result.lock.unlock();
        }
    }

    private void weighIn(ShapeCache<StandingResult>.Entry place) {
        Copy copy = result.copy;
        if (!owner.canKeep(result.sizeBytes())) {
            result.noteLackOfRoom();
        } else if (copy != null && !copy.groups.isWorthKeeping()) {
            result.forgetGroups();
        }
        if (isUpkeep) {
            place.weighUpkeep(result.sizeBytes() - startBytes, System.nanoTime() - startNanos);
        } else {
            place.weigh(result.sizeBytes() + overheadBytes(), System.nanoTime() - startNanos);
        }
        if (copy != null && place.isEvicted()) {
            copy.loan.disown(copy.groups.sizeBytes());
        }
    }

    /** A shape holds on to three copies of the fragment. */
    private long overheadBytes() {
        Fragment fragment = read.fragment();
        Fetch latest = result.copy == null ? null : result.copy.latest;
        int shardCount = latest == null || requireNonNull(result.copy).groups.isSigned()
                ? 1
                : latest.digests().size();
        return 3 * Trees.heapBytes(fragment.scalars())
                + (long) COLUMN_BYTES
                        * (shardCount + 2)
                        * (fragment.outputs().size() + fragment.aggregates().size() + 1);
    }
}
