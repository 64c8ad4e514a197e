package io.minitable.query.execute;

import static java.util.stream.Collectors.joining;

import io.minitable.core.Sample;
import io.minitable.duckdb.emit.DuckDbSql;
import io.minitable.estimate.Probe;
import io.minitable.planner.JoinedPlan;
import io.minitable.planner.Plan;
import io.minitable.planner.Read;
import io.minitable.planner.Side;
import io.minitable.protocol.NodeRef;
import io.minitable.query.fetch.SampleView;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;

/** Puts a plan into the words of {@code EXPLAIN}. */
final class Explanation {
    private static final int MAX_PARTS_SHOWN = 32;

    private final List<String> lines = new ArrayList<>();
    private final Catalog catalog;

    private Explanation(Catalog catalog) {
        this.catalog = catalog;
    }

    static List<String> of(
            PreparedQuery query,
            Collection<Read.Partial> surveys,
            Collection<Read.Partial> valueSurveys,
            JoinedPlan plan,
            Catalog catalog) {
        var explanation = new Explanation(catalog);
        query.estimates().steps().forEach(step -> explanation.lines.add("Scaling: " + step));
        query.estimates()
                .inquiry()
                .columns()
                .forEach(column ->
                        explanation.lines.add("Largest values of " + column.name() + ", from the tablet servers"));
        query.estimates()
                .inquiry()
                .limitedColumns()
                .forEach(column -> explanation.lines.add("Limits of " + column.name() + ", from the tablet servers"));
        for (Read.Partial survey : surveys) {
            explanation.lines.add("Survey of outliers in sample " + survey.rate() + " of "
                    + survey.table().name());
            explanation.work(survey);
        }
        valueSurveys.forEach(survey -> explanation.lines.add("Survey of values in sample " + survey.rate() + " of "
                + survey.table().name()));
        explanation.add(plan);
        return explanation.lines;
    }

    private void add(JoinedPlan joined) {
        for (Side side : joined.sides()) {
            lines.add("First, " + side.name() + (side.onShards() == null ? "" : ", sent to the shards if it is small")
                    + (side.isOfDimensions() ? ", kept until its tables change" : ""));
            int start = lines.size();
            add(side.plan());
            lines.subList(start, lines.size()).replaceAll(line -> "  " + line);
        }
        Plan plan = joined.plan();
        plan.reads().forEach(this::add);
        Probe.allIn(plan.finalQuery()).forEach(probe -> lines.add("Check: " + probe.description()));
        lines.add(
                Listing.is(plan.finalQuery())
                                && plan.finalQuery().scalars().stream().allMatch(Variable.class::isInstance)
                        ? "Gateway: passes the rows on"
                        : "Gateway: "
                                + DuckDbSql.query(
                                        PreparedQuery.withAge(PreparedQuery.unprobed(plan.finalQuery()), null)));
    }

    private void add(Read read) {
        switch (read) {
            case Read.Virtual virtual ->
                heading(read, "System table " + virtual.table().name());
            case Read.Rows rows
            when rows.mustBeSmall() ->
                heading(read, "Whole small table " + rows.table().name());
            case Read.Rows rows -> {
                heading(
                        read,
                        (rows.isPoints() ? "Key lookup" : "Key scan") + " on the source of "
                                + rows.table().name());
                details(
                        "Keys",
                        rows.ranges().stream()
                                .map(range -> rows.isPoints() ? range.start() : range)
                                .toList());
            }
            case Read.Partial partial
            when partial.rate() == null -> {
                heading(read, "Exact scan on the source of " + partial.table().name());
                details("Keys", partial.ranges());
                work(partial);
            }
            case Read.Partial partial -> {
                heading(
                        read,
                        "Sample "
                                + new Sample(partial.table().by(), Objects.requireNonNull(partial.rate()))
                                        .describe(partial.table().schema())
                                + " of " + partial.table().name());
                details(
                        "Shard",
                        SampleView.parts(
                                        catalog,
                                        partial.table().id(),
                                        partial.ranges().getFirst())
                                .stream()
                                .map(part -> part.shard().getId() + " " + part.keys() + " on "
                                        + part.shard().getReplicasList().stream()
                                                .map(NodeRef::getName)
                                                .collect(joining(" or ")))
                                .toList());
                work(partial);
                if (partial.gathering() != null) {
                    lines.add("  If the sample is large, rounds "
                            + partial.gathering().purpose());
                }
            }
        }
    }

    private void heading(Read read, String what) {
        lines.add(what + " (" + read.name() + ")");
    }

    private void details(String label, List<?> parts) {
        parts.stream().limit(MAX_PARTS_SHOWN).forEach(part -> lines.add("  " + label + ": " + part));
        if (parts.size() > MAX_PARTS_SHOWN) {
            lines.add("  and " + (parts.size() - MAX_PARTS_SHOWN) + " more");
        }
    }

    private void work(Read.Partial read) {
        FragmentText.of(read.fragment(), read.table()).forEach(line -> lines.add("  " + line));
    }
}
