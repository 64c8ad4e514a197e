package io.minitable.vector.scan;

import io.minitable.sql.fragment.Step;
import io.minitable.sql.function.Scalars;
import io.minitable.sql.tree.Scalar;
import io.minitable.vector.block.Block;
import io.minitable.vector.block.Slice;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Takes blocks through a fragment's filter and steps to a sink, for one thread. */
final class Pipeline {
    private final Deriver deriver;
    private final Sink sink;
    private final LongConsumer memory;

    /** The steps that make new sources. There is a filter and a selection before each, and after the last. */
    private final List<Step> steps = new ArrayList<>();

    private final List<Condition> filters = new ArrayList<>();
    private final List<Selection> selections = new ArrayList<>();
    private boolean held;

    Pipeline(
            Compiler compiler,
            List<Scalar> filter,
            List<Step> fragmentSteps,
            Deriver deriver,
            Sink sink,
            LongConsumer memory) {
        this.memory = memory;
        this.deriver = deriver;
        this.sink = sink;
        List<Scalar> conditions = new ArrayList<>(filter);
        for (Step step : fragmentSteps) {
            if (step instanceof Step.Filter(Scalar condition)) {
                conditions.addAll(Scalars.conjuncts(condition));
            } else {
                addFilter(compiler, conditions);
                conditions.clear();
                steps.add(step);
            }
        }
        addFilter(compiler, conditions);
    }

    private void addFilter(Compiler compiler, List<Scalar> conditions) {
        filters.add(new Condition.All(compiler.conditions().all(conditions, true)));
        selections.add(new Selection());
    }

    /** False if the block's bounds show that none of its rows passes. */
    boolean mayKeep(Block block) {
        return filters.getFirst().mayKeep(block);
    }

    /** Runs the rows of a slice that meet a condition. Gives their source if the sink still needs it, and else releases it. */
    @Nullable
    Source run(Slice slice, Condition only) {
        Block block = slice.block();
        Condition demand = sink.demand(block);
        if (!only.mayKeep(block) || !demand.mayKeep(block) || !mayKeep(block)) {
            return null;
        }
        Source source = deriver.source(block);
        var frame = new Frame(source, block, slice.rows());
        Selection rows = selections.getFirst();
        frame.attach(rows);
        only.keep(rows);
        demand.keep(rows);
        rows.compact();
        held = false;
        feed(0, frame);
        if (!held) {
            source.release();
        }
        return held ? source : null;
    }

    void run(Frame frame) {
        frame.attach(selections.getFirst());
        feed(0, frame);
    }

    private void feed(int stage, Frame frame) {
        frame.countingColumns(memory, () -> pass(stage, frame));
    }

    private void pass(int stage, Frame frame) {
        Selection rows = selections.get(stage);
        filters.get(stage).keep(rows);
        rows.compact();
        if (rows.size == 0) {
            return;
        }
        if (stage < steps.size()) {
            deriver.apply(steps.get(stage), frame.source(), frame.detach(), (source, wanted) -> {
                var next = new Frame(source, null, wanted);
                next.attach(selections.get(stage + 1));
                feed(stage + 1, next);
            });
        } else if (sink.accept(rows)) {
            frame.detach();
            held = true;
        }
    }
}
