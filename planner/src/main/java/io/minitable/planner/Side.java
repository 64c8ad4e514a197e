package io.minitable.planner;

import com.google.common.collect.Lists;
import io.minitable.estimate.Variant;
import io.minitable.sql.function.FinalFunction;
import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Relation.Project;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The small input of a join. It is computed before the plan that joins it, at the same moment.
 *
 * @param name by which the steps of fragments, or the final query, refer to it
 * @param onShards null if it is the final query that uses its rows
 * @param isOfDimensions whether it reads tables, all of them whole, and has the same rows for as long as they do
 */
public record Side(String name, JoinedPlan plan, @Nullable OnShards onShards, boolean isOfDimensions) {
    /**
     * How shards join a side.
     *
     * @param keyCount how many of its first columns are the keys
     * @param variants in which its rows may differ, if probes compare any. The broadcast then has the rows of them all,
     *     and a last column for {@link Variant#admits}
     * @param isPadded whether the join keeps rows that have no match
     * @param maxRows with more, a plan without sides is better
     */
    public record OnShards(int keyCount, List<Variant> variants, boolean isPadded, long maxRows) {
        OnShards withMaxRows(long rows) {
            return new OnShards(keyCount, variants, isPadded, rows);
        }
    }

    /** The read of a sample whose rows are the side's as they come, if nothing is computed from them. */
    public Optional<Read.Partial> plainRead() {
        return plan.sides().isEmpty()
                        && variants().isEmpty()
                        && plan.plan().finalQuery() instanceof Project(Relation.Raw rows, List<Binding> columns)
                        && plan.plan().reads().getFirst() instanceof Read.Partial read
                        && read.rate() != null
                        && read.name().equals(rows.sql())
                        && Lists.transform(columns, column -> FinalFunction.expanded(column.value()))
                                .equals(rows.columns())
                ? Optional.of(read)
                : Optional.empty();
    }

    public List<Variant> variants() {
        return onShards == null ? List.of() : onShards.variants;
    }
}
