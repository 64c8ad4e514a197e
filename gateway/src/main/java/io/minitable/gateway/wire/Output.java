package io.minitable.gateway.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.sql.parse.SyntaxError;
import io.minitable.sql.tree.Table;
import io.minitable.types.SqlType;
import io.minitable.types.value.PgType;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.List;
import java.util.Objects;

/** Writes the server's messages, and gathers them into few packets. For one thread at a time. */
public final class Output {
    private static final int FLUSH_BYTES = 64 << 10;

    private static final int INITIAL_BYTES = 512;

    /** Where full buffers go. */
    interface Sink {
        void send(ByteBuf bytes, boolean awaitRoom);
    }

    /** The messages that have no body. */
    public enum Signal {
        PARSE_COMPLETE('1'),
        BIND_COMPLETE('2'),
        CLOSE_COMPLETE('3'),
        NO_DATA('n'),
        PORTAL_SUSPENDED('s'),
        EMPTY_QUERY('I'),
        COPY_DONE('c');

        private final char type;

        Signal(char type) {
            this.type = type;
        }
    }

    /** The steps of a login, by their numbers in the protocol. */
    public enum Authentication {
        OK(0),
        SASL(10),
        SASL_CONTINUE(11),
        SASL_FINAL(12);

        private final int code;

        Authentication(int code) {
            this.code = code;
        }
    }

    private final Sink sink;

    ;
    private ByteBuf buffer = Unpooled.buffer(INITIAL_BYTES);
    private int lengthIndex;
    private long sentBytes;
    private boolean holdsBack;
    private boolean isAging;

    Output(Sink sink) {
        this.sink = sink;
    }

    public void signal(Signal signal) {
        begin(signal.type);
        end();
    }

    public void authentication(Authentication step, String data) {
        begin('R').writeInt(step.code).writeCharSequence(data, UTF_8);
        end();
    }

    void negotiateVersion(int version, List<String> unknownExtensions) {
        begin('v').writeInt(version).writeInt(unknownExtensions.size());
        unknownExtensions.forEach(this::string);
        end();
    }

    public void cancelKey(int processId, int secret) {
        begin('K').writeInt(processId).writeInt(secret);
        end();
    }

    public void parameterStatus(String name, String value) {
        begin('S');
        string(name);
        string(value);
        end();
    }

    /** The status is I outside a transaction block, T inside one and E inside a failed one. */
    public void ready(char status) {
        begin('Z').writeByte(status);
        end();
        flush();
    }

    public void parameterDescription(List<PgType> types) {
        begin('t').writeShort(types.size());
        types.forEach(type -> buffer.writeInt(type.oid()));
        end();
    }

    public void rowDescription(List<Table.Field> columns, Formats formats) {
        begin('T').writeShort(columns.size());
        for (int i = 0; i < columns.size(); i++) {
            SqlType type = columns.get(i).type();
            string(columns.get(i).name());
            Table.Origin origin = Objects.requireNonNullElseGet(columns.get(i).origin(), () -> computed(type));
            buffer.writeInt((int) origin.tableOid()).writeShort(origin.columnNumber());
            buffer.writeInt(type.kind().oid())
                    .writeShort(type.kind().lengthBytes())
                    .writeInt(origin.typeModifier());
            buffer.writeShort(formats.isBinary(i) ? 1 : 0);
        }
        end();
    }

    private static Table.Origin computed(SqlType type) {
        return new Table.Origin(
                0, 0, type.isFixedNumeric() ? PgType.numericModifier(type.precision(), type.scale()) : -1);
    }

    public void dataRow(byte[][] values) {
        writeRow(begin('D'), values);
        end();
    }

    /** Binary COPY lays out a row as a query does. */
    public void binaryCopyRow(byte[] prefix, byte[][] values) {
        writeRow(begin('d').writeBytes(prefix), values);
        end();
    }

    private static void writeRow(ByteBuf out, byte[][] values) {
        int bytes = Short.BYTES;
        for (byte[] value : values) {
            bytes += Integer.BYTES + (value == null ? 0 : value.length);
        }
        out.ensureWritable(bytes).writeShort(values.length);
        for (byte[] value : values) {
            if (value == null) {
                out.writeInt(-1);
            } else {
                out.writeInt(value.length).writeBytes(value);
            }
        }
    }

    public void commandComplete(String tag) {
        begin('C');
        string(tag);
        end();
    }

    public void copyStart(boolean fromClient, boolean binary, int columns) {
        begin(fromClient ? 'G' : 'H').writeBoolean(binary).writeShort(columns);
        for (int i = 0; i < columns; i++) {
            buffer.writeShort(binary ? 1 : 0);
        }
        end();
    }

    public void copyData(byte[] bytes) {
        begin('d').writeBytes(bytes);
        end();
    }

    public void notice(String message) {
        report('N', "NOTICE", new SqlState("00000").error(message));
    }

    public void warning(SqlState state, String message) {
        report('N', "WARNING", state.error(message));
    }

    public void error(MinitableException error) {
        report('E', "ERROR", error);
    }

    /** An error after which the server hangs up. */
    public void fatal(MinitableException error) {
        report('E', "FATAL", error);
    }

    private void report(char type, String severity, MinitableException content) {
        begin(type);
        string("S" + severity);
        string("V" + severity);
        string("C" + content.state().code());
        string("M" + content.getMessage());
        if (content.hint() != null) {
            string("H" + content.hint());
        }
        if (content instanceof SyntaxError syntax) {
            string("P" + syntax.position());
        }
        if (content instanceof StalePlanException) {
            string("R" + StalePlanException.ROUTINE);
        }
        buffer.writeByte(0);
        setLength();
    }

    /** How many bytes it has been given. */
    public long position() {
        return sentBytes + buffer.readableBytes();
    }

    /** Drops the messages from this position on, unless one of them has left. */
    public boolean takeBack(long position) {
        if (position >= sentBytes) {
            buffer.writerIndex((int) (position - sentBytes));
        }
        return position >= sentBytes;
    }

    /** The statement that is being answered says how old its rows are, so they must not wait for the next one. */
    public void markAging() {
        isAging = true;
    }

    /** Ends a statement's answer, or a page of it. */
    public void endAnswer() {
        if (isAging) {
            isAging = false;
            flush();
        }
    }

    /** Sends what has gathered, and waits while the client is far behind in reading. */
    public void flush() {
        send(true);
    }

    /** Sends what the writer adds, without waiting for the client, and returns how many bytes have left with that. */
    public int sendAtOnce(Runnable writer) {
        holdsBack = true;
        try {
            writer.run();
        } finally {
            holdsBack = false;
        }
        int bytes = buffer.readableBytes();
        send(false);
        return bytes;
    }

    /** Waits while the client is far behind in reading. */
    public void awaitRoom() {
        sink.send(Unpooled.EMPTY_BUFFER, true);
    }

    /** For a connection that ends. */
    void flushAtClose() {

        send(false);
    }

    private void send(boolean awaitRoom) {

        if (buffer.isReadable()) {
            ByteBuf full = buffer;
            sentBytes += full.readableBytes();
            buffer = Unpooled.buffer(full.readableBytes() < FLUSH_BYTES ? INITIAL_BYTES : 2 * FLUSH_BYTES);
            sink.send(full, awaitRoom);
        }
    }

    private ByteBuf begin(char type) {
        lengthIndex = buffer.writeByte(type).writerIndex();
        return buffer.writeInt(0);
    }

    private void string(String text) {
        buffer.writeCharSequence(text.replace('\0', ' '), UTF_8);
        buffer.writeByte(0);
    }

    private void setLength() {
        buffer.setInt(lengthIndex, buffer.writerIndex() - lengthIndex);
    }

    private void end() {
        setLength();
        flushIfFull();
    }

    private void flushIfFull() {
        if (buffer.readableBytes() >= FLUSH_BYTES && !holdsBack) {
            flush();
        }
    }
}
