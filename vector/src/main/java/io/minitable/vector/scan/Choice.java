package io.minitable.vector.scan;

import java.util.List;

/** {@code CASE}. Each condition and result sees only the rows that reach it. */
final class Choice implements Expression {
    private final List<Condition> conditions;
    private final List<Expression> results;
    private final Selection remaining = new Selection();
    private final Selection chosen = new Selection();
    private final long[] mask = Selection.newMask();
    private final Vector out = new Vector();

    /** There is one more result than conditions. */
    Choice(List<Condition> conditions, List<Expression> results) {
        this.conditions = conditions;
        this.results = results;
    }

    @Override
    public Vector evaluate(Selection batch) {
        Expression otherwise = results.getLast();
        Vector result = otherwise instanceof Fixed
                ? otherwise.evaluate(batch)
                : out.reset(batch.count()).bounded(Long.MAX_VALUE, Long.MIN_VALUE);
        remaining.copy(batch);
        for (int i = 0; i < conditions.size() && remaining.count() > 0; i++) {
            chosen.copy(remaining);
            conditions.get(i).keep(chosen);
            remaining.remove(chosen);
            put(batch, chosen, results.get(i), result);
        }
        if (!(otherwise instanceof Fixed)) {
            put(batch, remaining, otherwise, result);
        }
        return result;
    }

    private void put(Selection batch, Selection rows, Expression value, Vector result) {
        if (rows.count() > 0) {
            batch.maskOf(rows, mask);
            result.scatter(mask, value.evaluate(rows));
        }
    }

    /** {@code coalesce} of two. */
    static final class Otherwise implements Expression {
        private final Expression first;
        private final Expression second;
        private final Selection missing = new Selection();
        private final long[] mask = Selection.newMask();

        Otherwise(Expression first, Expression second) {
            this.first = first;
            this.second = second;
        }

        @Override
        public Vector evaluate(Selection batch) {
            Vector result = first.evaluate(batch);
            if (result.hasNulls) {
                System.arraycopy(result.nulls, 0, mask, 0, mask.length);
                missing.copy(batch);
                missing.keep(mask);
                if (missing.count() > 0) {
                    result.scatter(mask, second.evaluate(missing));
                }
            }
            return result;
        }
    }
}
