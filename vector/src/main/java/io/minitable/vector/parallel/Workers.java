package io.minitable.vector.parallel;

import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** The threads that a query may use. */
public interface Workers {
    /** Only the calling one. */
    Workers ALONE = new Workers() {
        @Override
        public <U, W extends Consumer<U>> List<W> run(List<U> units, Supplier<W> maker) {
            W only = maker.get();
            units.forEach(only);
            return List.of(only);
        }
    };

    /** Gives each unit to one of some workers, and returns those when all is done. A worker is used by one thread at a time. */
    <U, W extends Consumer<U>> List<W> run(List<U> units, Supplier<W> maker);

    default void runAll(List<Runnable> tasks) {
        this.<Runnable, Consumer<Runnable>>run(tasks, () -> Runnable::run);
    }

    /** The result of each unit, in their order. */
    default <U, R> List<R> map(List<U> units, Function<U, R> work) {
        var results = new AtomicReferenceArray<R>(units.size());
        runAll(IntStream.range(0, units.size())
                .<Runnable>mapToObj(i -> () -> results.set(i, work.apply(units.get(i))))
                .toList());
        return IntStream.range(0, units.size()).mapToObj(results::get).toList();
    }
}
