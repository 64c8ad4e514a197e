package io.minitable.vector.scan;

import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.block.Block;
import java.util.List;

/** Keeps the rows for which a boolean expression has one value: true, or false. Each thread compiles its own. */
interface Condition {
    Condition ALWAYS = _ -> {};
    Condition NEVER = Selection::clear;

    /** Clears the bits of the other rows, and leaves the words in their places. */
    void keep(Selection rows);

    /** False if the block's bounds show that none of its rows is kept. */
    default boolean mayKeep(Block block) {
        return true;
    }

    /** Each sees only the rows that those before it kept. */
    record All(List<Condition> conditions) implements Condition {
        @Override
        public void keep(Selection rows) {
            for (int i = 0; i < conditions.size() && rows.count() > 0; i++) {
                conditions.get(i).keep(rows);
            }
        }

        @Override
        public boolean mayKeep(Block block) {
            for (Condition condition : conditions) {
                if (!condition.mayKeep(block)) {
                    return false;
                }
            }
            return true;
        }
    }

    /** Each sees only the rows that those before it did not keep. */
    final class Any implements Condition {
        private final List<Condition> conditions;
        private final Selection remaining = new Selection();
        private final Selection kept = new Selection();

        Any(List<Condition> conditions) {
            this.conditions = conditions;
        }

        @Override
        public void keep(Selection rows) {
            remaining.copy(rows);
            for (int i = 0; i < conditions.size() && remaining.count() > 0; i++) {
                kept.copy(remaining);
                conditions.get(i).keep(kept);
                remaining.remove(kept);
            }
            rows.remove(remaining);
        }

        @Override
        public boolean mayKeep(Block block) {
            return conditions.stream().anyMatch(condition -> condition.mayKeep(block));
        }
    }

    /** Keeps the rows that another would not. */
    final class Unless implements Condition {
        private final Condition condition;
        private final Selection kept = new Selection();

        Unless(Condition condition) {
            this.condition = condition;
        }

        @Override
        public void keep(Selection rows) {
            kept.copy(rows);
            condition.keep(kept);
            rows.remove(kept);
        }
    }

    record NullColumn(ColumnReference column, boolean isNull) implements Condition {
        @Override
        public void keep(Selection rows) {
            rows.keepNulls(column.in(rows).nulls(), isNull);
        }

        @Override
        public boolean mayKeep(Block block) {
            return !isNull
                    || !Frame.isStored(column.scalar())
                    || Source.stored(block, (Variable) column.scalar()).nulls().any();
        }
    }
}
