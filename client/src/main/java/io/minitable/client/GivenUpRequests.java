package io.minitable.client;

import io.minitable.core.Micros;
import io.minitable.protocol.WriteRequest;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * The requests to a range of keys that failed, and of which the network may yet deliver a copy. Every later request names
 * them. Those that tablets need not remember any more are named all at once, by a time, which keeps the list short.
 */
final class GivenUpRequests {
    /** As long as a tablet remembers an idle client. It refuses nothing by its time alone that is younger. */
    private static final long LISTED_MICROS = 10 * 60 * Micros.PER_SECOND;

    /** No request up to this sequence number was first sent after this time. */
    private record Last(long sequence, long timestamp) {
        Last orLater(Last other) {
            return new Last(Math.max(sequence, other.sequence), Math.max(timestamp, other.timestamp));
        }
    }

    private final Writer writer;
    private final Map<Long, Last> byClientId = new LinkedHashMap<>();
    private long unlistedBefore;

    GivenUpRequests(Writer writer) {
        this.writer = writer;
    }

    void add(long clientId, long sequence) {
        byClientId.merge(clientId, new Last(sequence, writer.latestTimestamp()), Last::orLater);
    }

    void addAll(GivenUpRequests others) {
        others.byClientId.forEach((clientId, last) -> byClientId.merge(clientId, last, Last::orLater));
        unlistedBefore = Math.max(unlistedBefore, others.unlistedBefore);
    }

    void addTo(WriteRequest.Builder request) {
        for (var entries = byClientId.entrySet().iterator(); entries.hasNext(); ) {
            Map.Entry<Long, Last> entry = entries.next();
            Last last = entry.getValue();
            if (last.timestamp < writer.latestTimestamp() - LISTED_MICROS) {
                unlistedBefore = Math.max(unlistedBefore, last.timestamp + 1);
                entries.remove();
            } else {
                request.addGivenUpBuilder().setClientId(entry.getKey()).setSequence(last.sequence);
            }
        }
        request.setGivenUpBefore(unlistedBefore);
    }
}
