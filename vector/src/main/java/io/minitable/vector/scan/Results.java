package io.minitable.vector.scan;

import com.google.protobuf.ByteString;
import io.minitable.protocol.RowBatch;
import io.minitable.sql.tree.Scalar.Variable;
import io.minitable.vector.heap.Claimant;
import io.minitable.vector.heap.Heap;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;

/** The rows of a fragment's result, a page at a time. The view must stay open until the last. */
public final class Results {
    private final List<String> types;
    private final Iterator<RowBatch> pieces;
    private final boolean reused;

    Results(List<Variable> columns, Iterator<RowBatch> pieces, boolean reused) {
        this.types = Pieces.engineTypes(columns);
        this.pieces = pieces;
        this.reused = reused;
    }

    /** Whether they come from kept groups. */
    public boolean reused() {
        return reused;
    }

    public boolean hasMore() {
        return claiming(pieces::hasNext);
    }

    private static <T> T claiming(Supplier<T> work) {
        return Claimant.run(work, () -> new Unsupported("memory"));
    }

    /** The next rows, up to about a size. */
    public RowBatch next(int pageBytes) {
        return claiming(() -> gather(pageBytes));
    }

    private RowBatch gather(int pageBytes) {
        List<ByteString> cells = new ArrayList<>();
        var page = RowBatch.newBuilder().addAllTypes(types);
        for (long bytes = 0; bytes < pageBytes && pieces.hasNext(); ) {
            RowBatch piece = pieces.next();
            cells.add(piece.getCells());
            if (piece.hasChanges()) {
                page.mergeChanges(piece.getChanges());
            }
            page.setRowCount(page.getRowCount() + piece.getRowCount());
            bytes += piece.getCells().size() + piece.getChanges().getSerializedSize();
        }
        Heap.claim(cells.stream().mapToLong(ByteString::size).sum());
        return page.setCells(ByteString.copyFrom(cells)).build();
    }
}
