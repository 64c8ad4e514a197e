package io.minitable.query.fetch;

import com.google.common.collect.Lists;
import io.minitable.core.MinitableException;
import io.minitable.planner.Read;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.fragment.Broadcast;
import io.minitable.types.SqlType;
import io.minitable.types.batch.RowBatches;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageBatches;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The result of a read, in order, for one thread. It gives at least one chunk, so that the types are known. */
public interface Feed extends AutoCloseable {
    /** Null after the last. */
    @Nullable
    Chunk next();

    /** The number of the shard, or other part of the read, that the latest chunk came from. */
    default int part() {
        return 0;
    }

    /** This feed from the chunk that was taken last. Whoever reads several feeds must hold a chunk of only one, or it could wait for itself. */
    default Feed givingBack(Chunk taken) {
        return of(List.of(of(taken), this));
    }

    @Override
    default void close() {}

    /** Some rows, in whichever form they arrived. */
    sealed interface Chunk {
        List<@Nullable Object[]> rows();

        /** The rows, which need not all be decoded at once. */
        default Iterator<@Nullable Object[]> iterator() {
            return this instanceof Encoded(RowBatch batch) ? RowBatches.iterator(batch, false) : rows().iterator();
        }

        default int rowCount() {
            return this instanceof Encoded(RowBatch batch) ? batch.getRowCount() : rows().size();
        }

        record Encoded(RowBatch batch) implements Chunk {
            @Override
            public List<@Nullable Object[]> rows() {
                return RowBatches.rows(batch);
            }
        }

        record Decoded(List<SqlType> types, List<@Nullable Object[]> rows) implements Chunk {}

        /** Its arrays are only lent: they must not be written, nor read once the feed is closed. */
        record Columnar(Page page) implements Chunk {
            @Override
            public List<@Nullable Object[]> rows() {
                return Lists.newArrayList(page.rows());
            }

            @Override
            public Iterator<@Nullable Object[]> iterator() {
                return page.rows();
            }

            @Override
            public int rowCount() {
                return page.liveCount();
            }

            public RowBatch batch() {
                return PageBatches.batches(page, Integer.MAX_VALUE).next();
            }
        }
    }

    static Feed of(Chunk only) {
        Queue<Chunk> chunks = new ArrayDeque<>(List.of(only));
        return chunks::poll;
    }

    /** One feed after another. It owns them all. */
    static Feed of(List<Feed> feeds) {
        Queue<Feed> left = new ArrayDeque<>(feeds);
        return new Feed() {
            @Override
            public @Nullable Chunk next() {
                for (; !left.isEmpty(); left.remove().close()) {
                    Chunk chunk = left.element().next();
                    if (chunk != null) {
                        return chunk;
                    }
                }
                return null;
            }

            @Override
            public int part() {
                return feeds.size() - left.size();
            }

            @Override
            public void close() {
                left.forEach(Feed::close);
                left.clear();
            }
        };
    }

    static Feed of(Broadcast side) {
        Queue<Chunk> chunks =
                new ArrayDeque<>(side.batches().stream().map(Chunk.Encoded::new).toList());
        return chunks::poll;
    }

    static Feed of(Read.Virtual read) {
        List<Integer> positions = read.positions();
        return of(new Chunk.Decoded(
                positions.stream()
                        .map(position -> read.table().columns().get(position).type())
                        .toList(),
                read.table().rows().get().stream()
                        .<@Nullable Object[]>map(row -> positions.stream()
                                .map(position -> row[position])
                                .toArray())
                        .toList()));
    }

    /** This feed, which lets go of the snapshot as soon as it is used up or closed. */
    default Feed holding(Snapshot snapshot) {
        return new Feed() {
            private boolean isClosed;

            @Override
            public @Nullable Chunk next() {
                Chunk chunk = isClosed ? null : Feed.this.next();
                if (chunk == null) {
                    close();
                }
                return chunk;
            }

            @Override
            public void close() {
                if (!isClosed) {
                    isClosed = true;
                    try (snapshot) {
                        Feed.this.close();
                    }
                }
            }
        };
    }

    /** This feed, which ends without an error at a failure of some kind. */
    default Feed endingAt(Predicate<MinitableException> kind, Consumer<MinitableException> report) {
        return new Feed() {
            private boolean hasFailed;

            @Override
            public @Nullable Chunk next() {
                try {
                    return hasFailed ? null : Feed.this.next();
                } catch (MinitableException failure) {
                    if (!kind.test(failure)) {
                        throw failure;
                    }
                    hasFailed = true;
                    report.accept(failure);
                    return null;
                }
            }

            @Override
            public void close() {
                Feed.this.close();
            }
        };
    }

    /** This feed's chunks, and then those of one that is started only when they are used up. */
    default Feed then(Supplier<Feed> rest) {
        return new Feed() {
            private Feed current = Feed.this;

            @Override
            public @Nullable Chunk next() {
                Chunk chunk = current.next();
                if (chunk != null || !current.equals(Feed.this)) {
                    return chunk;
                }
                current.close();
                current = rest.get();
                return current.next();
            }

            @Override
            public void close() {
                current.close();
            }
        };
    }
}
