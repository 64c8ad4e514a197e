package io.minitable.query.execute;

import io.minitable.core.Rate;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** The answer to a query, for one thread at a time. It holds resources until it is closed. */
public interface QueryResult extends AutoCloseable {
    /** What to tell the client before the first row. */
    List<Notice> notices();

    /**
     * Judges a sample's answer again just before its first row is sent, which a cursor may put off. It fails if the answer is
     * then too stale, or gives a warning if it has become so and is to be marked. Later calls do nothing.
     */
    Optional<Notice> release();

    /** The watermark, if the query read a sample. */
    OptionalLong watermark();

    /** That of the largest sample that it read, other than a dimension. Empty if it read only the source. */
    Optional<Rate> rate();

    /** The next row, in the Java forms of {@code io.minitable.types.value}, or null after the last. */
    @Nullable
    Object @Nullable [] next();

    /** The row that {@link #next} gave last. */
    @Nullable
    Object @Nullable [] current();

    /** Says that the client may pause for long. Large rows then wait on the disk, so the caller should keep none. */
    void rest();

    @Override
    void close();
}
