package io.minitable.gateway.statement;

import static java.util.Objects.requireNonNullElse;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.List;

/**
 * The writes that a gateway's sessions have left in doubt, each session's under a receipt. With it, a client that a pooler moves
 * to another session takes them along. Nobody says when such a client has left, so the oldest go once there are many.
 */
public final class WritesInDoubt {
    private static final int MAX_RECEIPTS = 10_000;
    private static final int RECEIPT_BYTES = 5;

    private final SecureRandom random = new SecureRandom();
    private final Cache<String, List<SentWrites.Batch>> byReceipt =
            CacheBuilder.newBuilder().maximumSize(MAX_RECEIPTS).softValues().build();

    String newReceipt() {
        byte[] bytes = new byte[RECEIPT_BYTES];
        random.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes);
    }

    void keep(String receipt, List<SentWrites.Batch> batches) {
        byReceipt.put(receipt, List.copyOf(batches));
    }

    /** Empty for a receipt of another gateway. */
    List<SentWrites.Batch> find(String receipt) {
        return requireNonNullElse(byReceipt.getIfPresent(receipt), List.of());
    }

    void forget(String receipt) {
        byReceipt.invalidate(receipt);
    }
}
