package io.minitable.tablet.storage;

/** A cursor that stands where another does. Subclasses say how it moves. */
public abstract class ForwardingCursor implements StoreCursor {
    protected abstract StoreCursor delegate();

    @Override
    public final boolean valid() {
        return delegate().valid();
    }

    @Override
    public final byte[] key() {
        return delegate().key();
    }

    @Override
    public final byte[] value() {
        return delegate().value();
    }

    @Override
    public void close() {
        delegate().close();
    }
}
