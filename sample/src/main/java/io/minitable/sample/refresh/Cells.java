package io.minitable.sample.refresh;

import io.minitable.engine.EngineSession;
import io.minitable.protocol.PartialQuery;
import io.minitable.protocol.TimeWindow;
import io.minitable.sample.store.SignedPart;
import java.util.Optional;

/** The cells of one shape, wherever they are kept. After any method has thrown, they can only be dropped. */
sealed interface Cells permits TableCells, HeapCells {
    /** Whether they can answer a query of their shape. */
    boolean suit(PartialQuery query);

    /** The signed rows of a span of time, and the window and the reach that follow it. */
    record Changes(SignedPart rows, long micros, TimeWindow window, Reach reach) {}

    /** Adds the cells of the changes. Returns false, and is of no more use, if they do not fit. */
    boolean advance(EngineSession session, Changes changes);

    /** The partial result, unless it is in doubt. */
    Optional<Partial> read(EngineSession session, PartialQuery query);

    /** About how much memory they take. */
    long bytes();

    void drop();
}
