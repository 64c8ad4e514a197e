package io.minitable.query.exchange;

import io.minitable.estimate.Refusal;
import io.minitable.planner.Gathering;
import io.minitable.planner.SplitAtPartitions;
import io.minitable.protocol.ReducedRows;
import io.minitable.protocol.Reduction;
import io.minitable.query.fetch.Feed;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.Reductions;
import io.minitable.sql.fragment.ValueCounts;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import io.minitable.sql.tree.Variables;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageCodec;
import io.minitable.vector.relational.UnroundedTotals;
import io.minitable.vector.scan.Unsupported;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of a large read, which have not been fetched. A final step that aggregates them again, or takes only some, can have them
 * {@linkplain #reduced reduced} where they are: by the owners of partitions by their keys. Read as a feed, it fetches them all.
 */
public final class LargeGroups implements Feed {
    private final LargeRead large;
    private final String name;
    private final Variables variables = Variables.forPartitions();

    /** The name of each reduction that the owners have computed. */
    private final Map<Reduction, String> computed = new HashMap<>();

    private final Map<String, Refusal> refusals = new LinkedHashMap<>();

    /** The keys of the partitions, which the first queries decide. */
    private @Nullable List<Integer> keys;

    private @Nullable Feed all;

    private record Wanted(String name, List<SqlType> types) {}

    LargeGroups(LargeRead large) {
        this.large = large;
        this.name = large.read().name();
    }

    /**
     * The queries without the read, unless they need all its groups or the owners cannot do without.
     *
     * @param inputs is given the rows of each new relation that they read in its place
     */
    public Optional<List<Relation>> reduced(List<Relation> written, BiConsumer<String, Feed> inputs) {
        List<Relation> queries;
        try {
            queries = written.stream()
                    .map(query -> Trees.reads(query, name) ? UnroundedTotals.retyped(query) : query)
                    .toList();
        } catch (Unsupported _) {
            return Optional.empty();
        }
        keys = keys == null ? SplitAtPartitions.bestKeys(queries, name, hashableKeys()) : keys;
        List<Integer> by = keys;
        Map<Reduction, Wanted> missing = new LinkedHashMap<>();
        List<Relation> rests = queries.stream()
                .flatMap(query ->
                        SplitAtPartitions.apply(query, name, by, variables, local -> standIn(local, missing)).stream())
                .toList();
        if (by.isEmpty() || rests.size() < queries.size()) {
            return Optional.empty();
        } else if (missing.isEmpty()) {
            return Optional.of(rests);
        }
        return large.byKeys(by, owners -> owners.ask(List.copyOf(missing.keySet())))
                .map(answers -> {
                    take(answers, List.copyOf(missing.values()), inputs);
                    missing.forEach((reduction, wanted) -> computed.put(reduction, wanted.name));
                    return rests;
                });
    }

    private List<Integer> hashableKeys() {
        Fragment fragment = large.read().fragment();
        Gathering.Summarized wanted = LargeRead.summariesOf(large.read());
        boolean areApart = fragment.top() == null
                && (wanted == null || wanted.windowsMicros().isEmpty());
        return IntStream.range(0, areApart ? fragment.outputs().size() : 0)
                .filter(key -> ValueCounts.hasCodes(fragment.outputs().get(key).type()))
                .boxed()
                .toList();
    }

    private Relation standIn(Relation local, Map<Reduction, Wanted> missing) {
        Reduction reduction = Reductions.encode(local);
        String known = computed.get(reduction);
        List<SqlType> types = local.columns().stream().map(Scalar::type).toList();
        return new Relation.Raw(
                known != null
                        ? known
                        : missing.computeIfAbsent(
                                        reduction,
                                        _ -> new Wanted(name + "_reduced_" + (computed.size() + missing.size()), types))
                                .name,
                local.columns());
    }

    private void take(List<ReducedRows> answers, List<Wanted> wanted, BiConsumer<String, Feed> inputs) {
        for (int i = 0; i < wanted.size(); i++) {
            Page like = Owners.emptyPage(wanted.get(i).types);
            List<Feed> pages = new ArrayList<>(List.of(Feed.of(new Chunk.Columnar(like))));
            for (ReducedRows rows : answers) {
                if (rows.getReduction() == i && rows.hasRefusal()) {
                    refusals.putIfAbsent(wanted.get(i).name, Refusal.valueOf(rows.getRefusal()));
                } else if (rows.getReduction() == i) {
                    pages.add(Feed.of(new Chunk.Columnar(PageCodec.decode(rows.getPage(), like.columns()::get))));
                }
            }
            inputs.accept(wanted.get(i).name, Feed.of(pages));
        }
    }

    /** Raises the refusal that an owner has met, if a {@link #reduced} query uses that reduction. */
    public void requireNoRefusalIn(Relation query) {
        refusals.forEach((reduction, refusal) -> {
            if (Trees.reads(query, reduction)) {
                throw refusal.error();
            }
        });
    }

    /** Fetches all the groups. The caller closes that feed in place of this one. */
    public Feed whole() {
        return large.fetch();
    }

    @Override
    public @Nullable Chunk next() {
        all = all == null ? whole() : all;
        return all.next();
    }

    @Override
    public void close() {
        if (all != null) {
            all.close();
        }
    }
}
