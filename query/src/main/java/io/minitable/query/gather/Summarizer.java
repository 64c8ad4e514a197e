package io.minitable.query.gather;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.protocol.RowBatch;
import io.minitable.query.evaluate.Cores;
import io.minitable.query.evaluate.KeyParts;
import io.minitable.query.evaluate.Rows;
import io.minitable.query.fetch.Feed;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.sql.fragment.Columns;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.plan.Gathering;
import io.minitable.sql.plan.GroupKeys;
import io.minitable.sql.plan.Summary;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.statistics.Frequencies;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.sql.type.SqlType;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.Semaphore;
import java.util.function.Function;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the states of counted values, merges them for each group, and reads the summaries off them.
 *
 * <p>A read may use an eighth of the heap for this, and large ones take turns. One that finds no room fails with 54000,
 * and its query is then planned so that an engine, which can spill, does the merging.
 */
final class Summarizer implements AutoCloseable {
    private static final long MAX_BYTES = Runtime.getRuntime().maxMemory() / 8;
    private static final long LARGE_BYTES = MAX_BYTES / 32;
    private static final Semaphore LARGE_READS = new Semaphore(2, true);
    private static final Duration PATIENCE = Duration.ofSeconds(10);

    /** What a row costs on the heap if its group is kept for another round, and otherwise. */
    private static final int KEPT_ROW_BYTES = 300;

    private static final int PASSING_ROW_BYTES = 30;
    private static final int STATE_GROWTH = 2;

    /** About so many bytes of states are worth a core. */
    private static final int PART_BYTES = 256 << 10;

    private static final int FEW_ROWS_TO_CROWDED = 10;

    private final Gathering.Summarized wanted;
    private final Function<Fragment, Feed> shards;
    private final List<PartialAggregate> states;
    private final Fragment plain;
    private final int keyCount;
    private final int plainColumns;
    private final int mostTimes;
    private final List<SqlType> types;
    private final List<Part> parts = new ArrayList<>();
    private Map<Integer, QuantileSearch> searches = Map.of();
    private final Claim claim;
    private long reservedBytes;
    private boolean hasTurn;

    /** It has a scope for each subset, and the rows of its plain aggregates. */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Group(Scope[] scopes, List<@Nullable Object[]> rows) {}

    /** The groups with some of the keys. One thread at a time works on them. */
    private final class Part {
        final Map<List<@Nullable Object>, Group> groups = new LinkedHashMap<>();

        void addPlain(@Nullable Object[] row) {
            groups.computeIfAbsent(GroupKeys.of(row, keyCount), _ -> newGroup())
                    .rows
                    .add(row);
        }

        /** The first round decides which groups there are. */
        void accept(Rows rows, List<Integer> open, boolean isFirst) {
            for (var row = rows.next(); row != null; row = rows.next()) {
                Group group = isFirst
                        ? groups.computeIfAbsent(GroupKeys.of(row, keyCount), _ -> newGroup())
                        : groups.get(GroupKeys.of(row, keyCount));
                if (group != null && isFirst) {
                    group.rows.add(row);
                }
                for (int i = 0; group != null && i < group.scopes.length; i++) {
                    if (group.scopes[i].subset.includes(hashPartOf(row))) {
                        group.scopes[i].add(row);
                    }
                }
            }
            var counts = new CodeCounts();
            int firstColumn = isFirst ? plainColumns : plain.outputs().size();
            for (Group group : groups.values()) {
                for (Scope scope : group.scopes) {
                    summarize(scope, open, firstColumn, counts);
                }
            }
        }

        /** One row of each hash part has the summaries, so that a variant has them exactly when it has the group. */
        Feed.Chunk result() {
            List<@Nullable Object[]> rows = new ArrayList<>();
            for (Group group : groups.values()) {
                long filledParts = 0;
                for (var sent : group.rows) {
                    @Nullable Object[] row = Arrays.copyOf(sent, types.size());
                    long part = hashPartOf(sent);
                    boolean isFirst = (filledParts & (1L << part)) == 0;
                    filledParts |= 1L << part;
                    for (int summary = 0, column = plainColumns;
                            summary < wanted.summaries().size();
                            summary++) {
                        for (Scope scope : group.scopes) {
                            row[column++] = isFirst && scope.subset.includes(part) ? scope.values[summary] : null;
                        }
                    }
                    rows.add(row);
                }
            }
            return Rounds.chunk(types, rows);
        }
    }

    Summarizer(Fragment fragment, Gathering.Summarized wanted, MemoryAccount memory, Function<Fragment, Feed> shards) {
        this.claim = memory.claim(Use.SPARE);
        this.wanted = wanted;
        this.shards = shards;
        List<PartialAggregate> aggregates = fragment.aggregates();
        int plainCount = aggregates.size() - wanted.stateCount();
        this.states = aggregates.subList(plainCount, aggregates.size());
        this.plain = withoutStates(fragment, wanted);
        this.plainColumns = plain.results().size();
        this.keyCount = fragment.outputs().size() - (isInParts() ? 1 : 0);
        this.mostTimes = wanted.summaries().stream()
                .mapToInt(summary -> summary instanceof Summary.Distinct distinct ? distinct.times() : 0)
                .max()
                .orElseThrow();
        this.types = new ArrayList<>(Rounds.types(plain));
        wanted.summaries()
                .forEach(summary ->
                        types.addAll(Collections.nCopies(wanted.subsets().size(), summary.type())));
    }

    static Fragment withoutStates(Fragment fragment, Gathering.Summarized wanted) {
        return fragment.withAggregates(
                fragment.aggregates().subList(0, fragment.aggregates().size() - wanted.stateCount()));
    }

    /** Of the groups that were fetched. */
    DoubleStream distinctEstimates(Gathering.Rank.Distinct rank) {
        return parts.stream().flatMap(part -> part.groups.values().stream()).mapToDouble(group -> {
            double[] counts = rank.summaries().stream()
                    .mapToDouble(summary -> (Long) requireNonNull(group.scopes[0].values[summary]))
                    .toArray();
            return new Frequencies(counts[0], counts[1], counts[2], counts[3]).estimate(rank.fraction());
        });
    }

    private boolean isInParts() {
        return wanted.subsets().size() > 1;
    }

    /** The read's rows, of the chosen groups or of all. {@code fewRows} is empty if the sample is too small for rounds to pay. */
    Feed fetch(Optional<Chosen> chosen, OptionalInt fewRows) {
        searches = searches(fewRows);
        Fragment request = plain;
        if (chosen.isPresent()) {
            parts.add(new Part());
            chosen.get().rows().forEach(parts.getFirst()::addPlain);
            request = only(Round.naming(plain, chosen.get().rows()));
        } else if (searches.isEmpty()) {
            return inOneRound();
        }
        List<Integer> open = IntStream.range(0, states.size()).boxed().toList();
        for (boolean isFirst = chosen.isEmpty(); !open.isEmpty(); isFirst = false) {
            round(isFirst ? request : request.withAggregates(List.of()), open, isFirst);
            open = open.stream()
                    .filter(state ->
                            searches.containsKey(state) && !searches.get(state).isDone())
                    .toList();
        }
        return feedOf(Cores.map(parts, Part::result));
    }

    /** Each part's groups are let go of before its thread starts on another. */
    private Feed inOneRound() {
        List<Integer> all = IntStream.range(0, states.size()).boxed().toList();
        return feedOf(Cores.map(cut(ask(plain, all, PASSING_ROW_BYTES)), rows -> {
            var part = new Part();
            part.accept(rows, all, true);
            return part.result();
        }));
    }

    private static Feed feedOf(List<Feed.Chunk> chunks) {
        return new ArrayDeque<>(chunks)::poll;
    }

    /** The groups whose keys meet a condition each. One on a stored column drops rows before their values are counted. */
    private Fragment only(List<Scalar> conditions) {
        List<Scalar> filter = new ArrayList<>(plain.filter());
        List<Scalar> having = new ArrayList<>();
        for (int key = 0; key < conditions.size(); key++) {
            if (plain.outputs().get(key) instanceof Variable column && Columns.isStored(column)) {
                filter.add(Trees.substitute(
                        conditions.get(key), Map.of(plain.results().get(key), column)));
            } else {
                having.add(conditions.get(key));
            }
        }
        return plain.withFilter(filter).withAggregates(List.of()).withHaving(having);
    }

    private Map<Integer, QuantileSearch> searches(OptionalInt fewRows) {
        Map<Integer, Map<Integer, Summary.Quantile>> byState = new HashMap<>();
        for (int i = 0; i < wanted.summaries().size(); i++) {
            if (wanted.summaries().get(i) instanceof Summary.Quantile quantile) {
                byState.computeIfAbsent(quantile.state(), _ -> new HashMap<>()).put(i, quantile);
            }
        }
        OptionalLong crowded = fewRows.stream()
                .mapToLong(rows -> (long) rows * FEW_ROWS_TO_CROWDED)
                .findAny();
        Map<Integer, QuantileSearch> searches = new HashMap<>();
        byState.forEach((state, quantiles) ->
                searches.put(state, new QuantileSearch(states.get(state), quantiles, keyCount > 0, crowded)));
        return searches;
    }

    private void round(Fragment request, List<Integer> open, boolean isFirst) {
        List<Rows> rows = cut(ask(request, open, KEPT_ROW_BYTES));
        while (parts.size() < rows.size()) {
            parts.add(new Part());
        }
        List<Part> _ = Cores.map(IntStream.range(0, rows.size()).boxed().toList(), part -> {
            parts.get(part).accept(rows.get(part), open, isFirst);
            return parts.get(part);
        });
        open.stream()
                .filter(searches::containsKey)
                .forEach(state -> requireNonNull(searches.get(state)).endRound());
    }

    /** Asks for the open states beside the request's own aggregates. */
    private List<RowBatch> ask(Fragment request, List<Integer> open, int rowBytes) {
        List<PartialAggregate> aggregates = new ArrayList<>(request.aggregates());
        open.forEach(state ->
                aggregates.add(searches.containsKey(state) ? searches.get(state).request() : states.get(state)));
        List<RowBatch> batches = new ArrayList<>();
        try (Feed feed = shards.apply(request.withAggregates(aggregates))) {
            for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = feed.next()) {
                RowBatch batch = ((Feed.Chunk.Encoded) chunk).batch();
                reserve((long) batch.getRowCount() * rowBytes + (long) STATE_GROWTH * batch.getSerializedSize());
                batches.add(batch);
            }
        }
        return batches;
    }

    /** The rows in as many parts as there are, or at first in as many as they need. */
    private List<Rows> cut(List<RowBatch> batches) {
        long rows = batches.stream().mapToLong(RowBatch::getRowCount).sum();
        long bytes = batches.stream().mapToLong(RowBatch::getSerializedSize).sum();
        int count = !parts.isEmpty()
                ? parts.size()
                : keyCount == 0 ? 1 : (int) Math.max(KeyParts.countFor(rows), Math.min(rows, bytes / PART_BYTES));
        var cut = new KeyParts(batches, keyCount, count);
        return IntStream.range(0, count).mapToObj(cut::part).toList();
    }

    private Group newGroup() {
        var scopes = new Scope[wanted.subsets().size()];
        for (int i = 0; i < scopes.length; i++) {
            scopes[i] = new Scope(wanted.subsets().get(i), wanted.summaries().size());
        }
        return new Group(scopes, new ArrayList<>(2));
    }

    private long hashPartOf(@Nullable Object[] row) {
        return isInParts() ? (Long) requireNonNull(row[keyCount]) : 0;
    }

    private void summarize(Scope scope, List<Integer> open, int firstColumn, CodeCounts counts) {
        for (int i = 0; i < open.size(); i++) {
            QuantileSearch search = searches.get(open.get(i));
            if (search == null) {
                countDistinct(scope, open.get(i), scope.states(firstColumn + i), counts);
            } else {
                search.accept(scope, scope.states(firstColumn + i), counts);
            }
        }
        scope.endRound();
    }

    private void countDistinct(Scope scope, int state, List<byte[]> sent, CodeCounts counts) {
        boolean isWide = ValueCounts.hasWideCodes(
                states.get(state).arguments().getFirst().type());
        long[] frequencies = DistinctValues.frequencies(sent, isWide, mostTimes, counts);
        for (int i = 0; i < scope.values.length; i++) {
            if (wanted.summaries().get(i) instanceof Summary.Distinct distinct && distinct.state() == state) {
                scope.values[i] = frequencies[distinct.times()];
            }
        }
    }

    private void reserve(long bytes) {
        reservedBytes += bytes;
        if (reservedBytes > LARGE_BYTES && !hasTurn) {
            hasTurn = Uninterruptibles.tryAcquireUninterruptibly(LARGE_READS, PATIENCE);
        }
        if (reservedBytes > (hasTurn ? MAX_BYTES : LARGE_BYTES) || !claim.tryResize(reservedBytes)) {
            throw ValueCounts.tooLarge();
        }
    }

    @Override
    public void close() {
        claim.close();
        if (hasTurn) {
            LARGE_READS.release();
        }
    }
}
