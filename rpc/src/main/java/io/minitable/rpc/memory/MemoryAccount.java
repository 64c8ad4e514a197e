package io.minitable.rpc.memory;

import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's account of the bytes that requests, connections and results hold. All uses together may take half of the heap.
 * Each has a limit of its own, and can count on a quarter of that whatever the others hold. The node's {@linkplain #caches caches} get
 * what the uses leave. Any thread may use it.
 */
public final class MemoryAccount {
    private static final int ASSURED_SHARE = 4;

    /** Requests of over so many times a small one's size leave this share of their use to the middling ones. */
    private static final int MIDDLING = 8;

    private final long heapBytes;
    private final Map<Use, Long> usedBytes = new EnumMap<>(Use.class);
    private final Set<Claim> waiting = new LinkedHashSet<>();
    private final CacheBudget caches = new CacheBudget(this::cacheLimitBytes);
    private final AtomicLong fixedCacheBytes = new AtomicLong();
    private final AtomicLong totalBytes = new AtomicLong();

    public MemoryAccount(long heapBytes) {
        this.heapBytes = heapBytes;
    }

    /** Exports what each use holds, and returns this. */
    public MemoryAccount reportingTo(MeterRegistry meters) {
        for (Use use : Use.values()) {
            Gauge.builder("minitable.memory.used.bytes", () -> usedBytes(use))
                    .tag("use", use.name().toLowerCase(Locale.ROOT))
                    .description("Memory that requests, connections and results hold")
                    .register(meters);
        }
        Gauge.builder("minitable.memory.cached.bytes", caches::usedBytes)
                .description("Memory of the caches that give way to requests")
                .register(meters);
        Gauge.builder("minitable.memory.waiting", this::waitingCount)
                .description("Statements that wait for memory")
                .register(meters);
        return this;
    }

    /** The budget that the node's caches share. */
    public CacheBudget caches() {
        return caches;
    }

    /** Two fifths of the heap, or what the uses leave of five eighths. That is below the level at which the engine refuses a query. */
    private long cacheLimitBytes() {
        return Math.max(0, Math.min(heapBytes / 5 * 2, heapBytes / 8 * 5 - totalBytes.get()) - fixedCacheBytes.get());
    }

    /**
     * The most that a setting allows one cache, within the {@link #caches budget} of all.
     *
     * @param heapShare the heap divided by this is the default
     */
    public long cacheBytes(Settings settings, String setting, int heapShare) {
        long bytes = settings.orZero().bytes(setting, heapBytes / heapShare);
        if (bytes > heapBytes / 4 * 3) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "%s would take over three quarters of the Java heap, which is %d MB"
                            .formatted(setting, heapBytes >> 20),
                    "Lower it, or give the node a larger heap with -Xmx.");
        }
        return bytes;
    }

    /** The same for a small cache that never gives way. The budget of the others is less by so much. */
    public long setAside(Settings settings, String setting, int heapShare) {
        long bytes = cacheBytes(settings, setting, heapShare);
        fixedCacheBytes.addAndGet(bytes);
        return bytes;
    }

    /** A claim that holds nothing yet. */
    public Claim claim(Use use) {
        return new Claim(this, use);
    }

    public synchronized long usedBytes(Use use) {
        return usedBytes.getOrDefault(use, 0L);
    }

    public long limitBytes(Use use) {
        return use.limitBytes(heapBytes);
    }

    public synchronized int waitingCount() {
        return waiting.size();
    }

    public synchronized boolean isAwaited(Use use) {
        return waiting.stream().anyMatch(claim -> claim.use == use);
    }

    /** Whether the use could take so many bytes more. */
    public synchronized boolean hasRoom(Use use, long moreBytes) {
        long afterBytes = usedBytes(use) + moreBytes;
        return afterBytes <= limitBytes(use)
                && (totalBytes.get() + moreBytes <= heapBytes / 2 || afterBytes <= limitBytes(use) / ASSURED_SHARE);
    }

    boolean resize(Claim claim, long bytes, boolean mayRefuse) {
        List<CompletableFuture<Boolean>> granted;
        synchronized (this) {
            if (mayRefuse && !allows(claim, bytes)) {
                return false;
            }
            boolean frees = bytes < claim.bytes;
            waiting.remove(claim);
            book(claim, bytes);
            granted = frees && !waiting.isEmpty() ? grantWaiting() : List.of();
        }
        granted.forEach(grant -> grant.complete(true));
        caches.enforce();
        return true;
    }

    CompletableFuture<Boolean> request(Claim claim, long bytes) {
        var grant = new CompletableFuture<Boolean>();
        synchronized (this) {
            claim.wantedBytes = bytes;
            claim.grant = grant;
            if (grant(claim)) {
                grant.complete(true);
            } else {
                waiting.add(claim);
            }
        }
        caches.enforce();
        return grant;
    }

    private boolean allows(Claim claim, long bytes) {
        long countedBytes = claim.use.orSmall(claim.bytes) == claim.use ? claim.bytes : 0;
        return bytes <= claim.bytes || claim.use.isSmall(bytes) || hasRoom(claim.use, bytes - countedBytes);
    }

    /** In order of arrival, but one that does not fit holds up none that does. */
    private List<CompletableFuture<Boolean>> grantWaiting() {
        List<CompletableFuture<Boolean>> granted = new ArrayList<>();
        waiting.removeIf(claim -> grant(claim) && granted.add(claim.grant));
        return granted;
    }

    /** A use that holds nothing takes any one claim, or those that hold the rest could wait for it for ever. */
    private boolean grant(Claim claim) {
        boolean isLarge = claim.wantedBytes > (long) MIDDLING * claim.use.smallBytes;
        boolean fits = usedBytes(claim.use) == 0
                || hasRoom(claim.use, claim.wantedBytes + (isLarge ? limitBytes(claim.use) / MIDDLING : 0));
        if (fits) {
            book(claim, claim.wantedBytes);
        }
        return fits;
    }

    private void book(Claim claim, long bytes) {
        usedBytes.merge(claim.use.orSmall(claim.bytes), -claim.bytes, Long::sum);
        usedBytes.merge(claim.use.orSmall(bytes), bytes, Long::sum);
        totalBytes.addAndGet(bytes - claim.bytes);
        claim.bytes = bytes;
    }
}
