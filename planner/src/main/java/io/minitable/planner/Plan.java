package io.minitable.planner;

import io.minitable.estimate.SampleAggregates;
import io.minitable.sql.rewrite.MergeProjections;
import io.minitable.sql.rewrite.Trees;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Scan;
import io.minitable.sql.tree.Scalar.Aggregate;
import io.minitable.sql.tree.Variables;
import java.util.List;
import java.util.function.Function;

/** What to read, and the query to run over it. */
public record Plan(List<Read> reads, Relation finalQuery) {
    /** Plans a query whose filters were pushed down and whose estimates were rewritten. */
    public static Plan of(Relation query, Variables variables, Function<Scan, Origin> origins) {
        var reads = new Reads(variables, origins);
        Relation cut = Trees.rewrite(
                query, operator -> new FirstElements(reads).apply(new LimitBeforeWindows(reads).apply(operator)));
        Relation separate = Trees.rewrite(
                cut, operator -> new SeparateAggregates(reads).apply(new AggregateEachBranch(reads).apply(operator)));
        Relation split = SplitAtTables.apply(separate, reads);
        Plan shared = ShareReads.apply(reads.all(), split, variables);
        Relation finalQuery = MergeProjections.apply(Trees.replaceAll(
                shared.finalQuery,
                scalar -> scalar instanceof Aggregate aggregate ? SampleAggregates.overRows(aggregate) : scalar));
        return MarkFilledReads.apply(new Plan(shared.reads, finalQuery));
    }
}
