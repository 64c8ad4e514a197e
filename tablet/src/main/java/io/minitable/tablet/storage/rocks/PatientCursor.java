package io.minitable.tablet.storage.rocks;

import io.minitable.tablet.storage.ForwardingCursor;
import io.minitable.tablet.storage.Span;
import io.minitable.tablet.storage.StoreCursor;
import io.minitable.tablet.storage.StoreException;
import io.minitable.tablet.storage.StoreSnapshot;
import java.util.Arrays;

/** Outlasts a read error. An iterator remembers a block that failed, so a new one goes on in the same snapshot. */
final class PatientCursor extends ForwardingCursor {
    private final StoreSnapshot snapshot;
    private final Span span;
    private final UnreadableFiles unreadable;
    private StoreCursor cursor;

    /** It closes the snapshot. */
    PatientCursor(StoreSnapshot snapshot, Span span, UnreadableFiles unreadable) {
        this.snapshot = snapshot;
        this.span = span;
        this.unreadable = unreadable;
        try {
            cursor = openAt(span.start());
        } catch (StoreException e) {
            snapshot.close();
            throw e;
        }
    }

    private StoreCursor openAt(byte[] key) {
        return unreadable.outlast(() -> snapshot.cursor(new Span(span.space(), key, span.end())));
    }

    private void resumeAt(byte[] key, StoreException failure) {
        if (failure.kind() != StoreException.Kind.UNREADABLE) {
            throw failure;
        }
        cursor.close();
        cursor = openAt(key);
    }

    @Override
    protected StoreCursor delegate() {
        return cursor;
    }

    @Override
    public void next() {
        byte[] last = cursor.key();
        try {
            cursor.next();
        } catch (StoreException e) {
            resumeAt(Arrays.copyOf(last, last.length + 1), e);
        }
    }

    @Override
    public void seek(byte[] key) {
        try {
            cursor.seek(key);
        } catch (StoreException e) {
            resumeAt(key, e);
        }
    }

    @Override
    public void close() {
        snapshot.close();
    }
}
