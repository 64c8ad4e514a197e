package io.minitable.replication.consensus;

import io.microraft.impl.task.RaftNodeStatusAwareTask;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/** Keeps what is thrown inside MicroRaft, which would only log it and go on from a state that is half changed. */
final class Failures {
    private static final MethodHandle WITHOUT_CATCH = findBodyOfTasks();

    private @Nullable Throwable first;

    private static MethodHandle findBodyOfTasks() {
        try {
            return MethodHandles.privateLookupIn(RaftNodeStatusAwareTask.class, MethodHandles.lookup())
                    .findVirtual(RaftNodeStatusAwareTask.class, "doRun", MethodType.methodType(void.class));
        } catch (ReflectiveOperationException changed) {
            throw new LinkageError("this is not the MicroRaft that the build names", changed);
        }
    }

    /** Runs one of MicroRaft's tasks, or our own code that it calls. After a failure nothing runs. */
    void guard(Runnable task) {
        if (first != null) {
            return;
        }
        try {
            if (task instanceof RaftNodeStatusAwareTask catching) {
                WITHOUT_CATCH.invokeExact(catching);
            } else {
                task.run();
            }
        } catch (Throwable failure) {
            add(failure);
        }
    }

    void add(Throwable failure) {
        first = first == null ? failure : first;
    }

    @Nullable
    Throwable first() {
        return first;
    }
}
