package io.minitable.sql.fragment;

import io.minitable.protocol.PartialFunction;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.PartialStep;
import io.minitable.protocol.TypedExpression;
import io.minitable.protocol.TypedTerm;
import io.minitable.types.value.PgType;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * Hashes that every node computes alike, by which fragments are routed and queued. They leave out {@code HAVING} and the top list,
 * which are applied to groups that exist already. A collision can cost time, and never an answer.
 */
public final class FragmentHashes {
    private static final Set<Integer> TIME_OIDS =
            Set.of(PgType.DATE.oid(), PgType.TIMESTAMP.oid(), PgType.TIMESTAMPTZ.oid());

    private FragmentHashes() {}

    /** Equal for fragments that differ only in their constants, such as {@code lang = 'en'} and {@code lang = 'de'}. */
    public static int family(PartialQuery query) {
        return hash(query, false);
    }

    /** Equal for fragments that differ only in their times, as a panel's do from one refresh to the next. */
    public static int shape(PartialQuery query) {
        return hash(query, true);
    }

    private static int hash(PartialQuery query, boolean withValues) {
        List<TypedExpression> expressions = new ArrayList<>(query.getFilterList());
        expressions.addAll(query.getOutputsList());
        int hash = Boolean.hashCode(query.getAggregated());
        for (PartialStep step : query.getStepsList()) {
            expressions.add(step.getFilter());
            expressions.addAll(step.getUnnest().getArraysList());
            expressions.addAll(step.getJoin().getConditionsList());
            hash = 31 * hash + (withValues ? step.getJoin().getName().hashCode() : 0);
        }
        for (PartialFunction aggregate : query.getAggregatesList()) {
            expressions.addAll(aggregate.getArgumentsList());
            expressions.add(aggregate.getFilter());
            hash = 31 * hash + aggregate.getName().hashCode();
        }
        for (TypedExpression expression : expressions) {
            for (TypedTerm term : expression.getTermsList()) {
                if (term.hasColumn() || term.hasFunction()) {
                    hash = 31 * hash + term.getColumn() + term.getFunction().hashCode();
                } else if (withValues && !TIME_OIDS.contains(term.getTypeOid())) {
                    hash = 31 * hash + term.getConstant().hashCode();
                }
            }
        }
        return hash;
    }
}
