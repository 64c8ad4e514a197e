package io.minitable.sql.bind;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.syntax.Nesting;
import io.minitable.sql.tree.Interrupts;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Bounds the tree of one statement. A short text can stand for a huge tree, since common tables are expanded at each use
 * and rewrites repeat their operands, so it is the tree that is measured.
 */
final class Budget {
    private static final int MAX_STEPS = 2_000_000;
    private static final int MAX_EXPRESSION_NODES = 200_000;
    private static final int MAX_SOURCES = 400;
    private static final int MAX_COLUMNS = 1664;
    private static final int STEPS_BETWEEN_REPORTS = 2048;

    private final Nesting nesting = new Nesting();
    private final IdentityHashMap<Scalar, Integer> sizes = new IdentityHashMap<>();
    private final IntConsumer report;
    private int expectedParts;
    private int reportedSteps;
    private int steps;
    private int sources;

    Budget(IntConsumer report) {
        this.report = report;
    }

    <T> T enter(Supplier<T> step) {
        spend(1);
        return nesting.enter(step);
    }

    void spend(int count) {
        Interrupts.step();
        steps += count;
        if (steps > MAX_STEPS) {
            throw tooComplex(MAX_STEPS + " expressions and columns");
        }
        if (steps - reportedSteps >= STEPS_BETWEEN_REPORTS) {
            reportedSteps = steps;
            report.accept(Math.max(steps, expectedParts));
        }
    }

    /** Notes a text that is about to be parsed, as that of a view, by the most parts that it can have. */
    void expectText(int characters) {
        expectedParts += characters / 2;
        if (expectedParts >= STEPS_BETWEEN_REPORTS) {
            report.accept(Math.max(steps, expectedParts));
        }
    }

    void countSource() {
        if (++sources > MAX_SOURCES) {
            throw tooComplex(MAX_SOURCES + " tables, subqueries and functions in FROM");
        }
    }

    /** For a binding whose tree is thrown away. */
    void forgettingSources(Runnable binding) {
        int before = sources;
        binding.run();
        sources = before;
    }

    static void checkColumns(int count) {
        if (count > MAX_COLUMNS) {
            throw new SqlState("54011").error("target lists can have at most " + MAX_COLUMNS + " entries");
        }
    }

    /** Counts a shared operand once for each use, as those who walk the tree will meet it. */
    Scalar measured(Scalar scalar) {
        size(scalar);
        return scalar;
    }

    private int size(Scalar scalar) {
        List<Scalar> children = scalar.children();
        if (children.isEmpty() && !(scalar instanceof Scalar.Subquery)) {
            return 1;
        }
        Integer known = sizes.get(scalar);
        if (known != null) {
            return known;
        }
        long size = 1
                + children.stream().mapToLong(this::size).sum()
                + (scalar instanceof Scalar.Subquery subquery ? size(subquery.relation()) : 0);
        if (size > MAX_EXPRESSION_NODES) {
            throw tooComplex(MAX_EXPRESSION_NODES + " parts in one expression");
        }
        sizes.put(scalar, (int) size);
        return (int) size;
    }

    private long size(Relation relation) {
        return relation.scalars().stream().mapToLong(this::size).sum()
                + relation.inputs().stream().mapToLong(this::size).sum();
    }

    private static MinitableException tooComplex(String limit) {
        return new SqlState("54001").error("statement is too complex: it has more than " + limit);
    }
}
