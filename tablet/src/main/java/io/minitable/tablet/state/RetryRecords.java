package io.minitable.tablet.state;

import io.minitable.core.Micros;
import io.minitable.protocol.ClientRecord;
import io.minitable.protocol.ClientRecord.Request;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.WriteRequest;
import io.minitable.tablet.storage.Batch;
import io.minitable.tablet.storage.Space;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * What a tablet remembers of the requests that it has applied, so that a retry gets the first answer and writes nothing.
 * Results are kept by a mutation's position, since after a split a retry carries only some of them.
 *
 * <p>The bounds are constants, not settings: replicas that forgot different requests would diverge.
 */
final class RetryRecords {
    static final int MAX_CLIENTS = 4096;
    static final int MAX_REQUESTS_FOR_A_CLIENT = 16;
    static final long MAX_IDLE_MICROS = 10 * 60 * Micros.PER_SECOND;

    private final ClientTable clients = new ClientTable();

    /** The ids of the records that have changed. One may be here more than once. */
    private final List<Long> unsaved = new ArrayList<>();

    private long horizon;

    private RetryRecords(Collection<ClientRecord> records, long horizon) {
        records.forEach(clients::put);
        this.horizon = horizon;
    }

    /** Takes records that are saved already, in any order. */
    static RetryRecords of(List<ClientRecord> records, long horizon) {
        return new RetryRecords(records, horizon);
    }

    /** A copy for another tablet, none of which is saved yet. */
    RetryRecords copy() {
        RetryRecords copy = new RetryRecords(List.of(), horizon);
        clients.ids().mapToObj(clients::get).forEach(copy::put);
        return copy;
    }

    /** Adds the records of an absorbed tablet. A request that a split had cut in two has a part in each. */
    void absorb(List<ClientRecord> absorbed, long absorbedHorizon) {
        horizon = Math.max(horizon, absorbedHorizon);
        for (ClientRecord record : absorbed) {
            put(
                    clients.encoded(record.getClientId()) == null
                            ? record
                            : unite(clients.get(record.getClientId()), record));
        }
    }

    private void put(ClientRecord record) {
        clients.put(record);
        unsaved.add(record.getClientId());
    }

    private static ClientRecord unite(ClientRecord one, ClientRecord other) {
        long finishedBelow = Math.max(one.getFinishedBelow(), other.getFinishedBelow());
        SortedMap<Long, Request> requests = new TreeMap<>();
        for (ClientRecord record : List.of(one, other)) {
            record.getRequestsList()
                    .forEach(request -> requests.merge(request.getSequence(), request, RetryRecords::unite));
        }
        return one.toBuilder()
                .setFinishedBelow(finishedBelow)
                .setLatestFirstSent(Math.max(one.getLatestFirstSent(), other.getLatestFirstSent()))
                .setUsedAt(Math.max(one.getUsedAt(), other.getUsedAt()))
                .clearRequests()
                .addAllRequests(requests.tailMap(finishedBelow).values())
                .build();
    }

    /** Of two requests under one number the later is kept. The earlier's sender was restored from memory, and is gone. */
    private static Request unite(Request one, Request other) {
        Request later = one.getBaseTimestamp() < other.getBaseTimestamp() ? other : one;
        if (one.getFingerprint() != other.getFingerprint()) {
            return later;
        }
        Map<Integer, Long> results = results(one);
        results.putAll(results(other));
        Request.Builder united = later.toBuilder().clearPositions().clearTimestampOffsets();
        results.forEach((position, result) -> add(united, position, result));
        return united.build();
    }

    /** What they take in a message. */
    long bytes() {
        return clients.ids()
                .mapToObj(clients::get)
                .mapToLong(ClientRecord::getSerializedSize)
                .sum();
    }

    long horizon() {
        return horizon;
    }

    /** The commit timestamps of the mutations that earlier attempts applied, by position. */
    Map<Integer, Long> earlierResults(WriteRequest write) {
        for (Request request : client(write).getRequestsList()) {
            if (request.getSequence() == write.getSequence() && request.getFingerprint() == write.getFingerprint()) {
                return results(request);
            }
        }
        return Map.of();
    }

    /** What was logged under the request's client id and sequence, by whichever attempt. */
    Optional<LoggedPage> loggedPage(WriteRequest write) {
        return client(write).getRequestsList().stream()
                .filter(request -> request.getSequence() == write.getSequence())
                .map(request -> new LoggedPage(
                        (int) results(request).values().stream()
                                .filter(result -> result > 0)
                                .count(),
                        request.hasPage() ? request.getPage() : null))
                .findAny();
    }

    private static Map<Integer, Long> results(Request request) {
        Map<Integer, Long> results = new LinkedHashMap<>();
        for (int i = 0; i < request.getPositionsCount(); i++) {
            results.put(request.getPositions(i), resultAt(request, i));
        }
        return results;
    }

    private static long resultAt(Request request, int index) {
        long offset = request.getTimestampOffsets(index);
        return offset == 0 ? 0 : request.getBaseTimestamp() + offset;
    }

    /** Whether the client has finished with the sequence number, or has used it for other mutations. */
    boolean isSequenceTaken(WriteRequest write) {
        ClientRecord client = client(write);
        for (Request request : client.getRequestsList()) {
            if (request.getSequence() == write.getSequence() && request.getFingerprint() != write.getFingerprint()) {
                return true;
            }
        }
        return write.getSequence() < client.getFinishedBelow();
    }

    /** Whether an earlier attempt may have been applied, and its client then forgotten. */
    boolean mayHaveForgotten(WriteRequest write) {
        return write.getFirstSentTimestamp() < Math.max(1, horizon);
    }

    /** Whether a mutation follows one that is not applied and yet may be. */
    boolean isTooEarly(WriteRequest write) {
        for (Mutation mutation : write.getMutationsList()) {
            if (mutation.hasFollows() && !isSettled(mutation.getFollows(), write)) {
                return true;
            }
        }
        return false;
    }

    private boolean isSettled(Mutation.Place place, WriteRequest write) {
        ClientRecord client = client(write);
        return place.getSequence() < Math.max(client.getFinishedBelow(), write.getFinishedBelow())
                || client.getRequestsList().stream()
                        .anyMatch(request -> request.getSequence() == place.getSequence()
                                && request.getPositionsList().contains(place.getPosition()));
    }

    /** Whether the mutation follows one that has met a lock. Its client sends that one again, and it must not be overtaken. */
    boolean followsLockedKey(Mutation mutation, WriteRequest write) {
        if (mutation.hasFollows()) {
            for (Request request : client(write).getRequestsList()) {
                if (request.getSequence() == mutation.getFollows().getSequence()) {
                    int index = request.getPositionsList()
                            .indexOf(mutation.getFollows().getPosition());
                    return index >= 0 && resultAt(request, index) == EntryWrites.LOCKED;
                }
            }
        }
        return false;
    }

    /** As much of its client's record as still matters beside the request. */
    private ClientRecord client(WriteRequest write) {
        return clients.isOutdatedBy(write) ? ClientRecord.getDefaultInstance() : clients.get(write.getClientId());
    }

    /**
     * Remembers an attempt that applied something, and rules out the requests that it says were given up.
     *
     * @param results one for each of its first mutations
     * @param last the tablet's timestamp after it, which no other attempt shares
     */
    void remember(WriteRequest write, List<Long> results, long last) {
        List<ClientRecord> changed = new ArrayList<>(1);
        long firstSent = giveUp(write, last, changed);
        changed.add(recordAfter(write, results, firstSent, last));
        changed.forEach(this::put);
    }

    /** Only rules out those requests, for an attempt that needs no record of its own. */
    void giveUp(WriteRequest write, long last) {
        List<ClientRecord> changed = new ArrayList<>();
        var _ = giveUp(write, last, changed);
        changed.forEach(this::put);
    }

    /** Adds the records of other clients that this changes, and gives the time at which the request counts as first sent. */
    private long giveUp(WriteRequest write, long last, List<ClientRecord> changed) {
        long firstSent = write.getFirstSentTimestamp();
        horizon = Math.max(horizon, Math.min(write.getGivenUpBefore(), last - MAX_IDLE_MICROS));
        for (WriteRequest.GivenUp givenUp : write.getGivenUpList()) {
            ClientRecord record = clients.get(givenUp.getClientId());
            if (givenUp.getSequence() < record.getFinishedBelow()) {
                continue;
            }
            // The request that was given up may bear any time that its client had seen.
            long latestSeen = Overrun.carriedBy(write);
            if (givenUp.getClientId() == write.getClientId()) {
                firstSent = latestSeen;
            } else {
                changed.add(record.toBuilder()
                        .setClientId(givenUp.getClientId())
                        .setFinishedBelow(givenUp.getSequence() + 1)
                        .setLatestFirstSent(Math.max(record.getLatestFirstSent(), latestSeen))
                        .setUsedAt(last)
                        .build());
            }
        }
        return firstSent;
    }

    private ClientRecord recordAfter(WriteRequest write, List<Long> results, long firstSent, long last) {
        ClientRecord old = client(write);
        long finishedBelow = Math.max(old.getFinishedBelow(), write.getFinishedBelow());
        List<Request> requests = new ArrayList<>();
        for (Request request : old.getRequestsList()) {
            if (request.getSequence() >= finishedBelow && request.getSequence() != write.getSequence()) {
                requests.add(request);
            }
        }
        requests.add(encode(write, results, last));
        requests.sort(Comparator.comparingLong(Request::getSequence));
        if (requests.size() > MAX_REQUESTS_FOR_A_CLIENT) {
            finishedBelow = Math.max(finishedBelow, requests.removeFirst().getSequence() + 1);
        }
        return ClientRecord.newBuilder()
                .setClientId(write.getClientId())
                .setFinishedBelow(finishedBelow)
                .setLatestFirstSent(Math.max(old.getLatestFirstSent(), firstSent))
                .setUsedAt(last)
                .addAllRequests(requests)
                .build();
    }

    private Request encode(WriteRequest write, List<Long> results, long last) {
        Request.Builder request = Request.newBuilder()
                .setSequence(write.getSequence())
                .setFingerprint(write.getFingerprint())
                .setBaseTimestamp(last + 1);
        earlierResults(write).forEach((position, result) -> add(request, position, result));
        for (int i = 0; i < results.size(); i++) {
            add(request, write.getMutations(i).getPosition(), results.get(i));
        }
        if (write.getRememberPage()) {
            // A page has few enough keys for one entry of the log, and a client's next page replaces it.
            request.setPage(LoggedPage.keysOf(write.getSweptKeys(), write.getMutationsList(), results));
        }
        return request.build();
    }

    private static void add(Request.Builder request, int position, long result) {
        request.addPositions(position).addTimestampOffsets(result == 0 ? 0 : result - request.getBaseTimestamp());
    }

    /** Forgets the clients that are past a bound, and saves what has changed. */
    void save(Batch batch, long tabletId, long last) {
        while (clients.size() > MAX_CLIENTS || hasExpired(last)) {
            ClientRecord forgotten = clients.leastRecentlyUsed();
            clients.remove(forgotten.getClientId());
            horizon = Math.max(horizon, forgotten.getLatestFirstSent() + 1);
            unsaved.add(forgotten.getClientId());
        }
        for (long clientId : unsaved) {
            byte[] record = clients.encoded(clientId);
            if (record == null) {
                batch.delete(Space.STATE, StateKeys.client(tabletId, clientId));
            } else {
                batch.put(Space.STATE, StateKeys.client(tabletId, clientId), record);
            }
        }
        unsaved.clear();
    }

    boolean hasExpired(long time) {
        return clients.hasOneUsedBefore(time - MAX_IDLE_MICROS);
    }
}
