package io.minitable.gateway.statement;

import io.minitable.core.SqlState;
import io.minitable.gateway.wire.Output;
import io.minitable.query.fetch.Cancellation;
import io.minitable.rpc.memory.Claim;
import io.minitable.rpc.memory.Use;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Encodes a result's rows and sends them in order. A large row waits for memory, and one that is too large is refused. */
public final class RowSender<R> implements AutoCloseable {
    public static final int LARGE_ROW_BYTES = 64 << 10;

    /** Its text may be twice as long as a value, and is copied on its way to the socket. */
    private static final int HEAP_BYTES_FOR_A_BYTE = 6;

    private final Services services;
    private final Output output;
    private final Cancellation cancellation;
    private final Function<@Nullable Object[], R> encoder;
    private final Consumer<R> writer;
    private final InParallel<@Nullable Object[], R> smallRows;

    /** The writer adds an encoded row to the output. */
    public RowSender(
            Services services,
            Output output,
            Cancellation cancellation,
            Function<@Nullable Object[], R> encoder,
            Consumer<R> writer) {
        this.services = services;
        this.output = output;
        this.cancellation = cancellation;
        this.encoder = encoder;
        this.writer = writer;
        this.smallRows = new InParallel<>(services.memory(), encoder, writer);
    }

    public void add(@Nullable Object[] row) {
        long bytes = InParallel.sizeBytes(row);
        if (bytes <= LARGE_ROW_BYTES) {
            smallRows.add(row, bytes);
            return;
        }
        smallRows.finish();
        if (bytes > services.maxResultRowBytes()) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "a row of the result is larger than " + services.maxResultRowBytes() + " bytes");
        }
        try (Claim claim = services.memory().claim(Use.OUTPUT)) {
            cancellation.obtain(claim, HEAP_BYTES_FOR_A_BYTE * bytes);
            claim.resize(output.sendAtOnce(() -> writer.accept(encoder.apply(row))));
            output.awaitRoom();
        }
    }

    public void finish() {
        smallRows.finish();
    }

    @Override
    public void close() {
        smallRows.close();
    }
}
