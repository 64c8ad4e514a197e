package io.minitable.gateway.write;

import io.minitable.client.Row;
import io.minitable.client.Table;
import io.minitable.core.Key;
import io.minitable.gateway.statement.HeldDefinitions;
import io.minitable.gateway.statement.StatementContext;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.ReplySizes;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** How many of a table's rows to read at once. It starts small, and grows as far as the rows' width allows. */
public final class ReadSize {
    private static final int READ_BYTES = ReplySizes.LARGEST_BYTES / 2;
    private static final int GROWTH = 4;
    private static final int ROW_OVERHEAD_BYTES = 16;

    private final int fewest;
    private final int most;
    private int rows;
    private int widestRowBytes = 1;

    public ReadSize(int fewest, int most) {
        this.fewest = fewest;
        this.most = most;
        this.rows = fewest;
    }

    int rows() {
        return rows;
    }

    /**
     * Reads the rows of some of the first keys, at least one, and leaves the claim covering them.
     *
     * @param leastValueBytes shorter rows count as absent
     */
    List<Optional<Row>> read(Table table, List<Key> keys, int leastValueBytes, Claim claim, Cancellation cancellation) {
        if (HeldDefinitions.isHeld(table.id())) {
            return Collections.nCopies(keys.size(), Optional.empty());
        }
        while (true) {
            List<Key> some = keys.subList(0, Math.min(keys.size(), rows));
            Optional<List<Optional<Row>>> read = ReplySizes.read(
                    claim,
                    Math.clamp(2L * some.size() * widestRowBytes, ReplySizes.SMALL_BYTES, ReplySizes.LARGEST_BYTES),
                    cancellation,
                    bytes -> cancellation.await(
                            table.getAll(some, new Table.RowSizes(leastValueBytes, bytes / some.size()))));
            if (read.isPresent()) {
                rows = Math.clamp((long) GROWTH * some.size(), rows, most);
                noteWidth(read.get().stream()
                        .flatMap(Optional::stream)
                        .mapToInt(row -> ROW_OVERHEAD_BYTES
                                + row.key().bytes().length
                                + row.bytes().size())
                        .max()
                        .orElse(0));
                return read.get();
            }
            noteWidth(GROWTH * (ReplySizes.LARGEST_BYTES / some.size()));
        }
    }

    /** Reads all the keys' rows, and shows them some at a time, with their keys. */
    void readAll(
            StatementContext context, Table table, List<Key> keys, BiConsumer<List<Key>, List<Optional<Row>>> reader) {
        try (Claim claim = context.services().memory().claim(Use.OLD_ROWS)) {
            for (int done = 0; done < keys.size(); ) {
                List<Optional<Row>> found =
                        read(table, keys.subList(done, keys.size()), 0, claim, context.cancellation());
                reader.accept(keys.subList(done, done + found.size()), found);
                done += found.size();
            }
        }
    }

    /** Notes the size of a row, or of what was made of one. */
    void noteWidth(int bytes) {
        widestRowBytes = Math.max(widestRowBytes, bytes);
        rows = Math.clamp(READ_BYTES / widestRowBytes, 1, rows);
    }

    /** Notes that only so many of the rows were of use. */
    void noteWaste(int usefulRows) {
        rows = Math.min(rows, Math.max(fewest, GROWTH * usefulRows));
    }
}
