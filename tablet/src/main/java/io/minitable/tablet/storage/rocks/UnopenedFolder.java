package io.minitable.tablet.storage.rocks;

import io.minitable.protocol.GroupEntry;
import io.minitable.tablet.storage.DamagedStore;
import io.minitable.tablet.storage.Space;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** A damaged store that a server cannot open. It takes the logs all the same, since an operator may still read its files. */
record UnopenedFolder(Path folder) implements DamagedStore {
    @Override
    public byte[] get(Space space, byte[] key) {
        throw unreadable();
    }

    @Override
    public StoreCursor cursor(Span span) {
        throw unreadable();
    }

    private StoreException unreadable() {
        return new StoreException(StoreException.Kind.CORRUPT, folder + " cannot be opened", null);
    }

    @Override
    public void listKeys(Span span, Consumer<byte[]> reader) {}

    @Override
    public boolean isRebuilt() {
        return false;
    }

    @Override
    public void keepEntries(long tabletId, List<GroupEntry> entries) {
        new KeptLogs(folder).add(tabletId, entries);
    }

    @Override
    public Stream<List<GroupEntry>> keptEntries(long tabletId) {
        return new KeptLogs(folder).read(tabletId);
    }

    @Override
    public void close() {}
}
