package io.minitable.query.gather;

import io.minitable.query.fetch.Feed;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.MemoryAccount;
import io.minitable.rpc.memory.Use;
import io.minitable.vector.page.Page;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * The queries that are reading one set of a standing result's arrays. An update that finds none writes in place. Otherwise it goes on
 * with copies and leaves these to their readers, so a reader neither copies nor waits, and holds nobody up. Any thread may use it.
 */
final class Loan {
    private final Claim claim;
    private int readers;

    Loan(MemoryAccount memory) {
        this.claim = memory.claim(Use.SPARE);
    }

    /** The page stays as it is until the feed is closed. */
    synchronized Feed lend(Page page) {
        readers++;
        Feed only = Feed.of(new Feed.Chunk.Columnar(page));
        var isOpen = new AtomicBoolean(true);
        return new Feed() {
            @Override
            public @Nullable Chunk next() {
                return only.next();
            }

            @Override
            public void close() {
                if (isOpen.getAndSet(false)) {
                    takeBack();
                }
            }
        };
    }

    private synchronized void takeBack() {
        if (--readers == 0) {
            claim.close();
        }
    }

    synchronized boolean hasReaders() {
        return readers > 0;
    }

    /** Says that the cache no longer counts the arrays, so that the memory account does while they are read. */
    synchronized void disown(long bytes) {
        if (readers > 0) {
            claim.resize(bytes);
        }
    }
}
