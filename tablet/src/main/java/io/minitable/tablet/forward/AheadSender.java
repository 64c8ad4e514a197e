package io.minitable.tablet.forward;

import io.minitable.protocol.AheadChunk;
import io.minitable.rpc.methods.ForwardMethods;
import io.minitable.tablet.api.Change;
import io.minitable.tablet.api.ComingChanges;
import io.minitable.tablet.api.LocalTablet;
import java.time.Duration;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Sends one peer the changes of large commits before their timestamps. The live segment that crosses such a timestamp then only names
 * them, and the frontier waits neither for the drain nor for the transfer.
 *
 * <p>It only saves time. A feed whose transfer fails, or is not complete when the drain begins, stays below the commit until the change
 * log has it, and gets it from there.
 */
final class AheadSender {
    private static final Logger LOG = LoggerFactory.getLogger(AheadSender.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(3);
    private static final int CHUNK_BYTES = 512 << 10;
    private static final int MAX_CHUNKS_IN_FLIGHT = 4;

    private final ForwardContext context;
    private final Peer peer;
    private final ForwardContext.Traffic traffic;
    private int chunksInFlight;

    AheadSender(ForwardContext context, Peer peer) {
        this.context = context;
        this.peer = peer;
        this.traffic = context.traffic("ahead");
    }

    /** A feed whose tablet has a large commit does not rest, so it is among the peer's. */
    void advance() {
        for (Feed feed : peer.feeds()) {
            if (feed.hasFrontier()) {
                feed.source(context.tablets()).ifPresent(source -> advance(feed, source));
            }
        }
    }

    private void advance(Feed feed, Feed.Source source) {
        for (LocalTablet.LargeCommit commit : source.tablet().largeCommits()) {
            if (chunksInFlight < MAX_CHUNKS_IN_FLIGHT && feed.needsChangesBefore(source, commit.timestamp())) {
                AheadTransfer transfer =
                        feed.transfer(commit.id(), source, context.environment().random());
                transfer.due()
                        .ifPresent(keys -> send(
                                feed,
                                transfer,
                                source.tablet()
                                        .comingChanges(
                                                commit.id(),
                                                keys,
                                                feed.hashes(),
                                                Math.min(CHUNK_BYTES, context.messageBytes()))));
            }
        }
    }

    private void send(Feed feed, AheadTransfer transfer, ComingChanges changes) {
        chunksInFlight++;
        AheadChunk.Builder draft = transfer.beginChunk();
        context.reader()
                .call(() -> encode(feed, draft, changes.read()))
                .thenCompose(chunk -> {
                    traffic.sent(chunk.getSerializedSize());
                    return context.environment().rpc().call(peer.address(), ForwardMethods.SEND_AHEAD, chunk, TIMEOUT);
                })
                .whenComplete((_, failure) -> context.environment().loop().execute(() -> {
                    chunksInFlight--;
                    if (failure == null) {
                        transfer.taken(changes.keys());
                    } else {
                        LOG.debug("A commit's changes could not be sent ahead to {}", peer.address(), failure);
                        traffic.failures().increment();
                    }
                    advance();
                }));
    }

    private static AheadChunk encode(Feed feed, AheadChunk.Builder draft, List<Change> changes) {
        for (Change change : changes) {
            // Erasing a row that was not there changes no sample.
            if (change.before() != null || change.after() != null) {
                draft.addChanges(DeliveryDraft.encode(feed, change));
            }
        }
        return draft.build();
    }
}
