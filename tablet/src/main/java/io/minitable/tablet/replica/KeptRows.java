package io.minitable.tablet.replica;

import io.minitable.core.Micros;
import io.minitable.protocol.AbandonReplicaRequest;
import io.minitable.protocol.AbandonedRowsHeader;
import io.minitable.protocol.StoredRow;
import io.minitable.tablet.api.RowCursor;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the file of a replica's rows that {@code salvage} reads. */
final class KeptRows {
    static final String SUFFIX = ".rows";
    static final String FORCED = "was forced";

    private static final Logger LOG = LoggerFactory.getLogger(KeptRows.class);
    private static final int BUFFER_BYTES = 1 << 16;

    interface Source {
        /** Null after the last. */
        @Nullable
        StoredRow next() throws IOException;
    }

    /** The rows of several cursors, one after the other. */
    static final class Chain implements Source, AutoCloseable {
        private final Iterator<Supplier<RowCursor>> rest;
        private RowCursor current;

        Chain(List<Supplier<RowCursor>> cursors) {
            rest = cursors.iterator();
            current = rest.next().get();
        }

        @Override
        public @Nullable StoredRow next() {
            var row = current.next();
            while (row == null && rest.hasNext()) {
                RowCursor ended = current;
                current = rest.next().get();
                ended.close();
                row = current.next();
            }
            return row == null ? null : row.toMessage();
        }

        @Override
        public void close() {
            current.close();
        }
    }

    private KeptRows() {}

    /** Gives the file's note, and logs it. */
    static String write(AbandonedRowsHeader header, String fate, OutputStream file, Source rows) throws IOException {
        String note = writeQuietly(header, fate, file, rows);
        LOG.warn("Set aside: {}", note);
        return note;
    }

    static String writeQuietly(AbandonedRowsHeader header, String fate, OutputStream file, Source rows)
            throws IOException {
        AbandonReplicaRequest request = header.getRequest();
        long all = 0;
        long later = 0;
        try (OutputStream out = new BufferedOutputStream(new GZIPOutputStream(file, BUFFER_BYTES), BUFFER_BYTES)) {
            header.writeDelimitedTo(out);
            for (StoredRow row = rows.next(); row != null; row = rows.next()) {
                row.writeDelimitedTo(out);
                all++;
                later += row.getCommitTimestamp() > request.getInheritedUntil() ? 1 : 0;
            }
        }
        return "%d rows of table %s from tablet %d, which %s; %s; `minitable salvage FILE` prints them"
                .formatted(
                        all,
                        tableName(header),
                        request.getTabletId(),
                        fate,
                        request.getInheritedUntil() == 0
                                ? "the table may lack all of them"
                                : "%d were written after %s, and the table may lack those"
                                        .formatted(later, Micros.toInstant(request.getInheritedUntil())));
    }

    /** In quotes, or the table's id if the node had no catalog. */
    static String tableName(AbandonedRowsHeader header) {
        return header.getRequest().hasTable()
                ? "\"" + header.getRequest().getTable().getName() + "\""
                : String.valueOf(header.getTableId());
    }
}
