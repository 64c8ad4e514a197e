package io.minitable.sql.gather;

import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Uninterruptibles;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.fetch.Feed;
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
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Queue;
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

    /** What a row and a byte of a state cost on the heap, with their shares of the groups and of the hash table. */
    private static final int ROW_BYTES = 300;

    private static final int STATE_GROWTH = 3;
    private static final int FEW_ROWS_TO_CROWDED = 10;
    private static final int CHUNK_ROWS = 10_000;

    private final Gathering.Summarized wanted;
    private final Function<Fragment, Feed> shards;
    private final List<PartialAggregate> states;
    private final Fragment plain;
    private final int keyCount;
    private final int mostTimes;
    private final List<SqlType> types;
    private final Map<List<@Nullable Object>, Group> groups = new LinkedHashMap<>();
    private final Queue<Feed.Chunk> result = new ArrayDeque<>();
    private final CodeCounts counts = new CodeCounts();
    private long reservedBytes;
    private boolean hasTurn;

    /** It has a scope for each subset, and knows the hash parts in which it has rows. */
    private record Group(List<@Nullable Object> key, List<Scope> scopes, BitSet parts) {}

    Summarizer(Fragment fragment, Gathering.Summarized wanted, Function<Fragment, Feed> shards) {
        this.wanted = wanted;
        this.shards = shards;
        List<PartialAggregate> aggregates = fragment.aggregates();
        int plainCount = aggregates.size() - wanted.stateCount();
        this.states = aggregates.subList(plainCount, aggregates.size());
        this.plain = withoutStates(fragment, wanted);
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
        return groups.values().stream().mapToDouble(group -> {
            double[] counts = rank.summaries().stream()
                    .mapToDouble(summary -> (Long) requireNonNull(group.scopes.getFirst().values[summary]))
                    .toArray();
            return new Frequencies(counts[0], counts[1], counts[2], counts[3]).estimate(rank.fraction());
        });
    }

    private boolean isInParts() {
        return wanted.subsets().size() > 1;
    }

    /** The read's rows, of the chosen groups or of all. {@code fewRows} is empty if the sample is too small for rounds to pay. */
    Feed fetch(Optional<Chosen> chosen, OptionalInt fewRows) {
        Optional<List<@Nullable Object[]>> leading = chosen.map(Chosen::rows);
        Fragment request = plain;
        if (leading.isPresent()) {
            emit(leading.get(), plain.results().size());
            leading.get().forEach(this::groupOf);
            request = only(Round.naming(plain, leading.get()));
        }
        Map<Integer, QuantileSearch> searches = searches(fewRows);
        List<Integer> open = IntStream.range(0, states.size()).boxed().toList();
        boolean isFirst = leading.isEmpty();
        while (!open.isEmpty()) {
            round(request, open, searches, isFirst);
            request = request.withAggregates(List.of());
            isFirst = false;
            open = open.stream()
                    .filter(state ->
                            searches.containsKey(state) && !searches.get(state).isDone())
                    .toList();
        }
        List<@Nullable Object[]> rows = new ArrayList<>();
        for (Group group : groups.values()) {
            // Each part has a row, so that a variant has the summaries exactly when it has the group.
            group.parts.stream().forEach(part -> rows.add(summaryRow(group, part)));
            if (rows.size() >= CHUNK_ROWS) {
                emit(rows, types.size());
                rows.clear();
            }
        }
        emit(rows, types.size());
        Queue<Feed.Chunk> chunks = result;
        return chunks::poll;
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

    /** Asks for the open states beside the request's own aggregates. The first round decides which groups there are. */
    private void round(Fragment request, List<Integer> open, Map<Integer, QuantileSearch> searches, boolean isFirst) {
        List<PartialAggregate> aggregates = new ArrayList<>(request.aggregates());
        open.forEach(state ->
                aggregates.add(searches.containsKey(state) ? searches.get(state).request() : states.get(state)));
        int firstColumn = request.results().size();
        try (Feed feed = shards.apply(request.withAggregates(aggregates))) {
            for (Feed.Chunk chunk = feed.next(); chunk != null; chunk = feed.next()) {
                reserve(chunk);
                List<@Nullable Object[]> rows = chunk.rows();
                if (isFirst) {
                    emit(rows, firstColumn);
                }
                rows.forEach(row -> add(isFirst ? groupOf(row) : groups.get(GroupKeys.of(row, keyCount)), row));
            }
        }
        for (Group group : groups.values()) {
            group.scopes.forEach(scope -> summarize(scope, open, searches, firstColumn));
        }
        open.stream()
                .filter(searches::containsKey)
                .forEach(state -> requireNonNull(searches.get(state)).endRound());
    }

    private Group groupOf(@Nullable Object[] row) {
        return groups.computeIfAbsent(
                GroupKeys.of(row, keyCount),
                _ -> new Group(
                        Arrays.asList(Arrays.copyOf(row, keyCount)),
                        wanted.subsets().stream()
                                .map(subset ->
                                        new Scope(subset, wanted.summaries().size()))
                                .toList(),
                        new BitSet()));
    }

    private void add(@Nullable Group group, @Nullable Object[] row) {
        if (group != null) {
            long part = isInParts() ? (Long) requireNonNull(row[keyCount]) : 0;
            group.parts.set((int) part);
            group.scopes.stream().filter(scope -> scope.subset.includes(part)).forEach(scope -> scope.add(row));
        }
    }

    private void summarize(Scope scope, List<Integer> open, Map<Integer, QuantileSearch> searches, int firstColumn) {
        for (int i = 0; i < open.size(); i++) {
            QuantileSearch search = searches.get(open.get(i));
            if (search == null) {
                countDistinct(scope, open.get(i), scope.states(firstColumn + i));
            } else {
                search.accept(scope, scope.states(firstColumn + i), counts);
            }
        }
        scope.endRound();
    }

    private void countDistinct(Scope scope, int state, List<byte[]> parts) {
        boolean wide = ValueCounts.hasWideCodes(
                states.get(state).arguments().getFirst().type());
        long[] frequencies = DistinctValues.frequencies(parts, wide, mostTimes, counts);
        for (int i = 0; i < scope.values.length; i++) {
            if (wanted.summaries().get(i) instanceof Summary.Distinct distinct && distinct.state() == state) {
                scope.values[i] = frequencies[distinct.times()];
            }
        }
    }

    private @Nullable Object[] summaryRow(Group group, long part) {
        @Nullable Object[] row = Arrays.copyOf(group.key.toArray(), types.size());
        row[keyCount] = isInParts() ? part : null;
        int column = types.size() - group.scopes.size() * wanted.summaries().size();
        for (int summary = 0; summary < wanted.summaries().size(); summary++) {
            for (Scope scope : group.scopes) {
                row[column++] = scope.values[summary];
            }
        }
        return row;
    }

    /** Adds the first columns of some rows to the result. */
    private void emit(List<@Nullable Object[]> rows, int columns) {
        result.add(Rounds.chunk(
                types,
                rows.stream()
                        .<@Nullable Object[]>map(row -> Arrays.copyOf(Arrays.copyOf(row, columns), types.size()))
                        .toList()));
    }

    private void reserve(Feed.Chunk chunk) {
        long bytes = (long) chunk.rowCount() * ROW_BYTES
                + (chunk instanceof Feed.Chunk.Encoded(RowBatch batch)
                        ? (long) STATE_GROWTH * batch.getSerializedSize()
                        : 0);
        reservedBytes += bytes;
        if (reservedBytes > LARGE_BYTES && !hasTurn) {
            hasTurn = Uninterruptibles.tryAcquireUninterruptibly(LARGE_READS, PATIENCE);
        }
        if (reservedBytes > (hasTurn ? MAX_BYTES : LARGE_BYTES)) {
            throw ValueCounts.tooLarge();
        }
    }

    @Override
    public void close() {
        if (hasTurn) {
            LARGE_READS.release();
        }
    }
}
