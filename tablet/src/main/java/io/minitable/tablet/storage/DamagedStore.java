package io.minitable.tablet.storage;

import io.minitable.protocol.GroupEntry;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A store that was set aside, and the entries of the tablets' logs that are kept with it. Everything here blocks. */
public interface DamagedStore extends StoreSnapshot {
    /**
     * Gives the keys in a span that any one file yields, also where damage in another file stops a cursor. A key may come twice,
     * and may have been deleted since.
     */
    void listKeys(Span span, Consumer<byte[]> reader);

    /** Whether it was put together from all its files, for want of their list. Some may be obsolete, or of a flush that never ended. */
    boolean isRebuilt();

    /** Durably adds consecutive entries of a tablet's log, of which there is at least one. */
    void keepEntries(long tabletId, List<GroupEntry> entries);

    /** The runs of entries that were kept, by their first index. They may overlap, and leave gaps. */
    Stream<List<GroupEntry>> keptEntries(long tabletId);
}
