package io.minitable.query.exchange;

import com.google.common.collect.Maps;
import io.minitable.planner.Gathering;
import io.minitable.planner.Read;
import io.minitable.planner.Summary;
import io.minitable.query.fetch.Feed;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.sql.tree.Scalar;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A read without the states that owners have merged. The gateway fetches it as any other, for all the groups, and puts the owners'
 * figures in their places.
 *
 * @param exchanged the numbers of those states
 */
record RestOfRead(Read.Partial whole, Gathering.Summarized wanted, Set<Integer> exchanged) {
    private static final PartialAggregate ROWS = new PartialAggregate(PartialAggregate.Function.COUNT, List.of(), null);

    Read.Partial read() {
        Fragment fragment = whole.fragment();
        List<Integer> staying = IntStream.range(0, wanted.stateCount())
                .filter(state -> !exchanged.contains(state))
                .boxed()
                .toList();
        List<PartialAggregate> aggregates =
                new ArrayList<>(fragment.aggregates().subList(0, totalCount()));
        staying.forEach(state -> aggregates.add(fragment.aggregates().get(totalCount() + state)));
        List<Summary> summaries = wanted.summaries().stream()
                .filter(summary -> staying.contains(summary.state()))
                .map(summary -> summary.ofState(staying.indexOf(summary.state())))
                .toList();
        // A fragment must have a column.
        return whole.with(fragment.withAggregates(aggregates.isEmpty() ? List.of(ROWS) : aggregates)
                        .withTop(null))
                .with(
                        staying.isEmpty()
                                ? null
                                : new Gathering.Summarized(staying.size(), summaries, wanted.subsets(), null));
    }

    private int totalCount() {
        return whole.fragment().aggregates().size() - wanted.stateCount();
    }

    /** The rows of the whole read, given those of {@link #read}. It owns that feed. */
    Feed completing(Feed rest, Map<Integer, DistinctTotals> byState) {
        return new Feed() {
            @Override
            public @Nullable Chunk next() {
                Chunk chunk = rest.next();
                return chunk == null ? null : new Chunk.Columnar(completed(pageOf(chunk), byState));
            }

            @Override
            public void close() {
                rest.close();
            }
        };
    }

    /** Only a read without states comes as plain rows. */
    private Page pageOf(Feed.Chunk chunk) {
        if (chunk instanceof Feed.Chunk.Columnar(Page page)) {
            return page;
        }
        List<SqlType> types =
                read().fragment().results().stream().map(Scalar::type).toList();
        return Page.of(types, chunk.rowCount(), chunk.iterator());
    }

    private Page completed(Page rest, Map<Integer, DistinctTotals> byState) {
        int plainCount = whole.fragment().outputs().size() + totalCount();
        List<Column> columns = new ArrayList<>(rest.columns().subList(0, plainCount));
        Iterator<Column> own = rest.columns().listIterator(plainCount);
        Map<Integer, Iterator<Column>> others = Map.copyOf(
                Maps.transformValues(byState, totals -> totals.columnsFor(rest).iterator()));
        for (Summary summary : wanted.summaries()) {
            Iterator<Column> source = others.getOrDefault(summary.state(), own);
            wanted.subsets().forEach(_ -> columns.add(source.next()));
        }
        return new Page(rest.rowCount(), columns, rest.live(), null);
    }
}
