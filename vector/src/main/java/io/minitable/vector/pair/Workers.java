package io.minitable.vector.pair;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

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
}
