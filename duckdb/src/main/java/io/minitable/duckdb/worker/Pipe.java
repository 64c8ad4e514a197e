package io.minitable.duckdb.worker;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Messages between two processes. Any thread may send; one thread receives. */
final class Pipe<M extends MessageLite> {
    private static final int BUFFER_BYTES = 16 << 10;

    private final DataInputStream in;
    private final OutputStream out;
    private final Parser<M> parser;
    private final Lock sending = new ReentrantLock();

    Pipe(InputStream in, OutputStream out, Parser<M> parser) {
        this.in = new DataInputStream(new BufferedInputStream(in, BUFFER_BYTES));
        this.out = out;
        this.parser = parser;
    }

    /** Blocks until the other end has read most of it. */
    void send(MessageLite message) throws IOException {
        int size = message.getSerializedSize();
        ByteBuffer frame = ByteBuffer.allocate(Integer.BYTES + size).putInt(size);
        message.writeTo(CodedOutputStream.newInstance(frame.array(), Integer.BYTES, size));
        sending.lock();
        try {
            out.write(frame.array());
            out.flush();
        } finally {
            sending.unlock();
        }
    }

    /** Fails once the other end is gone. The message's rows are not copied out of its frame. */
    M receive(int maxBytes) throws IOException {
        int size = in.readInt();
        if (size < 0 || size > maxBytes) {
            throw new IOException("a message of " + size + " bytes is not credible");
        }
        byte[] frame = new byte[size];
        in.readFully(frame);
        CodedInputStream fields = UnsafeByteOperations.unsafeWrap(frame).newCodedInput();
        fields.enableAliasing(true);
        return parser.parseFrom(fields);
    }
}
