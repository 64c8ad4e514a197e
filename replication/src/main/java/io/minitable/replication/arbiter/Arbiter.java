package io.minitable.replication.arbiter;

import io.minitable.protocol.ArbiterRequest;
import io.minitable.protocol.ArbiterResponse;
import io.minitable.protocol.SpentTicket;
import io.minitable.protocol.SpentTickets;
import io.minitable.replication.disk.Disk;
import io.minitable.replication.disk.Frames;
import io.minitable.replication.disk.ReadableContent;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Futures;
import io.minitable.rpc.Method;
import io.minitable.rpc.Worker;
import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/** This node as an arbiter for others. It stores their spent tickets, and keeps in memory how far their logs have come. */
public final class Arbiter {
    private static final String FILE = "arbiter";
    private static final String UNREAD_PREFIX = "arbiter-unread-";
    private static final int MAX_NODES = 1 << 14;

    private final Disk disk;
    private final Worker writer;
    private final SequencedMap<Long, SpentTicket> spent = new LinkedHashMap<>();
    private final SequencedMap<Long, Long> positionsByRun = new LinkedHashMap<>();
    private CompletableFuture<Void> stored = Futures.done();
    private boolean writeQueued;

    private Arbiter(Environment environment, String hostName, Disk disk) {
        this.disk = disk;
        this.writer = environment.newWorker(hostName + "-arbiter", 1);
    }

    /** Reads what was stored, which blocks, and begins to answer. */
    public static void start(Environment environment, String hostName, Disk disk) {
        Arbiter arbiter = new Arbiter(environment, hostName, disk);
        arbiter.load();
        environment.rpc().serve(method(hostName), arbiter::answer);
    }

    static Method<ArbiterRequest, ArbiterResponse> method(String hostName) {
        return Method.live("replication." + hostName + ".arbitrate", ArbiterRequest.parser(), ArbiterResponse.parser());
    }

    /** A file that cannot be read makes way for a new one, and is tried again at each start. */
    private void load() {
        for (String name : disk.list()) {
            if (name.startsWith(UNREAD_PREFIX)) {
                var _ = take(ReadableContent.withoutWaiting(disk, name).bytes());
            } else if (name.equals(FILE)) {
                loadLatest();
            }
        }
    }

    private void loadLatest() {
        ReadableContent content = ReadableContent.of(disk, FILE);
        if (take(content.bytes())) {
            return;
        }
        if (content.unread().isEmpty()) {
            var _ = disk.putAside(
                    FILE + "-" + Integer.toHexString(content.bytes().hashCode()),
                    content.bytes(),
                    "Other nodes' spent tickets, in a file that failed its checksum.");
            disk.delete(FILE);
        } else {
            disk.rename(FILE, UNREAD_PREFIX + Long.toHexString(disk.newSecret()));
        }
    }

    /** Says whether the bytes pass their checksum. */
    private boolean take(ByteBuffer bytes) {
        Optional<SpentTickets> all = Frames.get(bytes, 0, SpentTickets.parser(), 0);
        all.ifPresent(found -> found.getTicketsList()
                .forEach(ticket -> spent.merge(
                        ticket.getNodeId(),
                        ticket,
                        BinaryOperator.maxBy(Comparator.comparingLong(SpentTicket::getNumber)))));
        return all.isPresent();
    }

    private CompletableFuture<ArbiterResponse> answer(ArbiterRequest request) {
        SpentTicket asked = request.getSpend();
        SpentTicket highest = spent.getOrDefault(asked.getNodeId(), SpentTicket.getDefaultInstance());
        if (asked.getNumber() > highest.getNumber()) {
            highest = asked;
            keep(spent, asked.getNodeId(), asked);
            store();
        } else if (stored.isCompletedExceptionally()) {
            store();
        }
        long position = Math.max(request.getPosition(), positionsByRun.getOrDefault(request.getRun(), 0L));
        keep(positionsByRun, request.getRun(), position);
        ArbiterResponse response = ArbiterResponse.newBuilder()
                .setHighest(highest)
                .setPosition(position)
                .build();
        return stored.thenApply(_ -> response);
    }

    /** One write serves all who ask while the last is under way. */
    private void store() {
        if (!writeQueued) {
            writeQueued = true;
            stored = stored.handle((_, _) -> true).thenCompose(_ -> {
                writeQueued = false;
                SpentTickets all =
                        SpentTickets.newBuilder().addAllTickets(spent.values()).build();
                ByteBuffer bytes = ByteBuffer.allocate(Frames.size(all));
                Frames.put(bytes, all, 0);
                return writer.run(() -> disk.replace(FILE, bytes.flip()));
            });
        }
    }

    private static <V> void keep(SequencedMap<Long, V> latest, long key, V value) {
        latest.putLast(key, value);
        if (latest.size() > MAX_NODES) {
            latest.pollFirstEntry();
        }
    }
}
