package io.minitable.lab.features;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** The three that are compared. */
enum Side {
    SQL,
    JAVA,
    POSTGRES;

    interface Task {
        void run(Side side) throws Exception;
    }

    /** For work that is not timed. */
    static void inParallel(Set<Side> sides, Task task) throws Exception {
        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            List<Future<Side>> tasks = sides.stream()
                    .map(side -> threads.submit(() -> {
                        task.run(side);
                        return side;
                    }))
                    .toList();
            for (Future<Side> started : tasks) {
                started.get();
            }
        }
    }
}
