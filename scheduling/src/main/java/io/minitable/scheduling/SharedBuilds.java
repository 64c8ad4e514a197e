package io.minitable.scheduling;

import static java.util.Objects.requireNonNull;

import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** The builds that are under way. Whoever wants the same waits for that one, holding no turn and no thread. Any thread may call. */
public final class SharedBuilds {
    private final Map<Object, CompletableFuture<Boolean>> ends = new ConcurrentHashMap<>();

    /** Gives the end of another's build of this shape. If there is none, the caller is the builder, and must call {@link #end}. */
    public Optional<CompletableFuture<Boolean>> joinOrBegin(Object shape) {
        return Optional.ofNullable(ends.putIfAbsent(shape, new CompletableFuture<>()));
    }

    public boolean isUnderWay(Object shape) {
        return ends.containsKey(shape);
    }

    /** Wakes those who wait, whether or not the build has succeeded. */
    public void end(Object shape) {
        requireNonNull(ends.remove(shape)).complete(true);
    }
}
