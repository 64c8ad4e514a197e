package io.minitable.control.state;

import io.minitable.core.Key;
import io.minitable.protocol.MergeKeys;
import io.minitable.protocol.OperationRequest;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;

/**
 * Operators' splits, merges and moves that have begun. Each ends with the command that meets its {@linkplain Goals goal}, whenever
 * its caller next asks, so it is not made again if another undoes it meanwhile.
 */
public final class Orders {
    /** Callers that die withdraw nothing. One that lives opens its order again. */
    private static final int MAX_OPEN = 1_024;

    private final CatalogStore store;
    private final TabletDirectory directory;
    private final SequencedMap<Long, OperationRequest> byRequestId = new LinkedHashMap<>();

    Orders(CatalogStore store, TabletDirectory directory) {
        this.store = store;
        this.directory = directory;
    }

    public boolean isOpen(long requestId) {
        return byRequestId.containsKey(requestId);
    }

    /** Oldest first. */
    public Collection<OperationRequest> all() {
        return Collections.unmodifiableCollection(byRequestId.values());
    }

    public boolean isMet(OperationRequest order) {
        return Goals.isMet(order, store.catalog(), directory);
    }

    void open(OperationRequest order) {
        if (byRequestId.putIfAbsent(order.getRequestId(), order) == null && order.hasMergeTablets()) {
            MergeKeys merge = order.getMergeTablets();
            directory
                    .table(merge.getTableId())
                    .ifPresent(table -> table.unpin(Key.from(merge.getKeys().getStart())));
        }
        if (byRequestId.size() > MAX_OPEN) {
            byRequestId.pollFirstEntry();
        }
    }

    /** A merge of tablets goes on without its caller, or it would leave a boundary that nobody chose. */
    void withdraw(long requestId) {
        byRequestId.computeIfPresent(requestId, (_, order) -> order.hasMergeTablets() ? order : null);
    }

    void drop(long requestId) {
        byRequestId.remove(requestId);
    }

    /** Returns the ids of their requests. */
    List<Long> closeThoseMet() {
        List<Long> met = byRequestId.values().stream()
                .filter(this::isMet)
                .map(OperationRequest::getRequestId)
                .toList();
        met.forEach(this::drop);
        return met;
    }

    void restore(List<OperationRequest> saved) {
        byRequestId.clear();
        saved.forEach(order -> byRequestId.put(order.getRequestId(), order));
    }
}
