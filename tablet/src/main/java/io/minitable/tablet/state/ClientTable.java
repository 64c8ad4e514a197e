package io.minitable.tablet.state;

import com.google.common.math.LongMath;
import io.minitable.protocol.ClientRecord;
import io.minitable.protocol.WriteRequest;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * A tablet's retry records by client id. A server has one for each client and tablet, far more than a processor's caches hold, and
 * every request replaces one. So each is kept encoded, and the few numbers that a usual request needs of it lie beside its id in one
 * array: a look-up follows no chain of references.
 */
final class ClientTable {
    // A slot's numbers. The sequence is the lowest that is neither finished nor at or below a remembered one.
    private static final int ID = 0;
    private static final int FREE_SEQUENCE = 1;
    private static final int LATEST_FIRST_SENT = 2;
    private static final int USED_AT = 3;
    private static final int WIDTH = 4;

    /** No record was used at this time. */
    private static final long EMPTY = 0;

    private static final int MIN_SLOTS = 2;

    /** By linear probing, and at most three quarters full. */
    private long[] numbers = new long[MIN_SLOTS * WIDTH];

    private byte[] @Nullable [] encoded = new byte[MIN_SLOTS][];
    private int size;

    /** No record was last used before this. It is exact only after {@link #leastRecentlyUsed}. */
    private long earliestUse = Long.MAX_VALUE;

    /** The last one that was decoded, since each request looks at its own several times. */
    private @Nullable ClientRecord decoded;

    int size() {
        return size;
    }

    /** An empty record if there is none. */
    ClientRecord get(long clientId) {
        if (decoded == null || decoded.getClientId() != clientId) {
            byte[] bytes = encoded(clientId);
            if (bytes == null) {
                return ClientRecord.getDefaultInstance();
            }
            decoded = Formats.parse(ClientRecord.parser(), bytes);
        }
        return decoded;
    }

    byte @Nullable [] encoded(long clientId) {
        return encoded[slotOf(clientId)];
    }

    /** Whether the request says all that its client's record does, as it will if the client has had every earlier answer. */
    boolean isOutdatedBy(WriteRequest write) {
        int at = slotOf(write.getClientId()) * WIDTH;
        return numbers[at + FREE_SEQUENCE] <= Math.min(write.getFinishedBelow(), write.getSequence())
                && numbers[at + LATEST_FIRST_SENT] <= write.getFirstSentTimestamp();
    }

    void put(ClientRecord record) {
        if (4 * (size + 1) > 3 * encoded.length) {
            resize(2 * encoded.length);
        }
        long freeSequence = record.getFinishedBelow();
        for (int i = 0; i < record.getRequestsCount(); i++) {
            freeSequence = Math.max(
                    freeSequence, LongMath.saturatedAdd(record.getRequests(i).getSequence(), 1));
        }
        int slot = slotOf(record.getClientId());
        size += isEmpty(slot) ? 1 : 0;
        numbers[slot * WIDTH + ID] = record.getClientId();
        numbers[slot * WIDTH + FREE_SEQUENCE] = freeSequence;
        numbers[slot * WIDTH + LATEST_FIRST_SENT] = record.getLatestFirstSent();
        numbers[slot * WIDTH + USED_AT] = record.getUsedAt();
        encoded[slot] = record.toByteArray();
        earliestUse = Math.min(earliestUse, record.getUsedAt());
        decoded = null;
    }

    /** The records behind it in its run of slots are placed again, so that no search stops short at the gap. */
    void remove(long clientId) {
        int gap = slotOf(clientId);
        clear(gap);
        for (int slot = next(gap); !isEmpty(slot); slot = next(slot)) {
            if (slotOf(numbers[slot * WIDTH + ID]) != slot) {
                place(numbers, encoded, slot);
                clear(slot);
            }
        }
        decoded = null;
        if (8 * --size < encoded.length && encoded.length > MIN_SLOTS) {
            resize(encoded.length / 2);
        }
    }

    boolean hasOneUsedBefore(long time) {
        return size > 0 && earliestUse < time && leastRecentlyUsed().getUsedAt() < time;
    }

    /** Of equally old ones, that with the lowest id, so that all replicas choose alike. There must be one. */
    ClientRecord leastRecentlyUsed() {
        long id = 0;
        earliestUse = Long.MAX_VALUE;
        for (int at = 0; at < numbers.length; at += WIDTH) {
            long usedAt = numbers[at + USED_AT];
            if (usedAt != EMPTY && (usedAt < earliestUse || (usedAt == earliestUse && numbers[at + ID] < id))) {
                earliestUse = usedAt;
                id = numbers[at + ID];
            }
        }
        return get(id);
    }

    /** In no particular order. */
    LongStream ids() {
        return IntStream.range(0, encoded.length)
                .filter(slot -> !isEmpty(slot))
                .mapToLong(slot -> numbers[slot * WIDTH + ID]);
    }

    /** The client's slot, or the empty one where it belongs. */
    private int slotOf(long clientId) {
        int slot = (int) ((clientId * 0x9E3779B97F4A7C15L) >>> Integer.SIZE) & (numbers.length / WIDTH - 1);
        while (!isEmpty(slot) && numbers[slot * WIDTH + ID] != clientId) {
            slot = next(slot);
        }
        return slot;
    }

    private int next(int slot) {
        return (slot + 1) & (numbers.length / WIDTH - 1);
    }

    private boolean isEmpty(int slot) {
        return numbers[slot * WIDTH + USED_AT] == EMPTY;
    }

    private void clear(int slot) {
        Arrays.fill(numbers, slot * WIDTH, (slot + 1) * WIDTH, 0);
        encoded[slot] = null;
    }

    private void place(long[] fromNumbers, byte[] @Nullable [] fromEncoded, int from) {
        int slot = slotOf(fromNumbers[from * WIDTH + ID]);
        System.arraycopy(fromNumbers, from * WIDTH, numbers, slot * WIDTH, WIDTH);
        encoded[slot] = fromEncoded[from];
    }

    private void resize(int slots) {
        long[] oldNumbers = numbers;
        byte[] @Nullable [] oldEncoded = encoded;
        numbers = new long[slots * WIDTH];
        encoded = new byte[slots][];
        for (int slot = 0; slot < oldEncoded.length; slot++) {
            if (oldEncoded[slot] != null) {
                place(oldNumbers, oldEncoded, slot);
            }
        }
    }
}
