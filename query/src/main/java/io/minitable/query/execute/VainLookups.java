package io.minitable.query.execute;

import com.google.common.cache.CacheBuilder;
import io.minitable.query.fetch.Cancellation;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * The {@linkplain KeyLookups lookups} that have lately named too many keys. Every new window of a panel that joins "the accounts on the free
 * plan" would otherwise scan the accounts, only to learn again that the source is not worth reading. Any thread may call.
 */
final class VainLookups {
    private static final int MAX_LOOKUPS = 10_000;
    private static final Duration MEMORY = Duration.ofMinutes(5);

    /** By hash, since a collision only has a query tried on the samples first. */
    private final Map<Integer, CompletableFuture<Boolean>> isVain = CacheBuilder.newBuilder()
            .maximumSize(MAX_LOOKUPS)
            .expireAfterWrite(MEMORY)
            .<Integer, CompletableFuture<Boolean>>build()
            .asMap();

    /** Runs a lookup, unless the same has given nothing, or is running and gives nothing. Keys that were found are never shared. */
    <T> Optional<T> unlessVain(int hash, Supplier<Optional<T>> lookup, Cancellation cancellation) {
        var mine = new CompletableFuture<Boolean>();
        CompletableFuture<Boolean> earlier = isVain.putIfAbsent(hash, mine);
        if (earlier != null) {
            return cancellation.await(earlier) ? Optional.empty() : lookup.get();
        }
        try {
            Optional<T> found = lookup.get();
            mine.complete(found.isEmpty());
            return found;
        } finally {
            mine.complete(false);
            if (!mine.join()) {
                isVain.remove(hash, mine);
            }
        }
    }
}
