package io.minitable.sql.tree;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a statement's timeout or cancel stop its planning. Every rewrite walks trees, so the binder and the walks check for it, and no rewrite has to.
 */
public final class Interrupts {
    /** A few milliseconds of planning. What cleans up after a failed check takes fewer steps, and so is not interrupted itself. */
    private static final int STEPS_BETWEEN_CHECKS = 4096;

    private static final ScopedValue<Interrupts> CURRENT = ScopedValue.newInstance();

    private final Runnable check;
    private int steps;

    private Interrupts(Runnable check) {
        this.check = check;
    }

    /** Does the work on this thread. Its walks now and then run the check, which stops them by throwing. */
    public static <T extends @Nullable Object> T checking(Runnable check, Supplier<T> work) {
        return ScopedValue.where(CURRENT, new Interrupts(check)).call(work::get);
    }

    /** Counts a little work. */
    public static void step() {
        if (CURRENT.isBound()) {
            Interrupts current = CURRENT.get();
            if (++current.steps % STEPS_BETWEEN_CHECKS == 0) {
                current.check.run();
            }
        }
    }
}
