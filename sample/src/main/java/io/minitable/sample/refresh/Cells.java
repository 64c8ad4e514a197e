package io.minitable.sample.refresh;

import io.minitable.engine.EngineSession;
import io.minitable.protocol.PartialQuery;
import java.util.Optional;

/** The cells of one shape, wherever they are kept. After any method has thrown, they can only be dropped. */
sealed interface Cells permits TableCells, HeapCells {
    /** Whether they can answer a query of their shape. */
    boolean suit(PartialQuery query);

    /** Adds the cells of some signed rows. Returns false, and is of no more use, if they do not fit. */
    boolean add(EngineSession session, String signedRows, Reach reach);

    /** The partial result, unless it is in doubt. */
    Optional<Partial> read(EngineSession session, PartialQuery query);

    /** About how much memory they take. */
    long bytes();

    void drop();
}
