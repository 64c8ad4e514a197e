package io.minitable.acceptance.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.RateLimiter;
import io.minitable.acceptance.TestCluster;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.FilterInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** A session that speaks the protocol by hand, and can stop at any message. Each is its type and its body. */
final class Wire implements AutoCloseable {
    static final String BIND = "B\0\0\0\0\0\0\0\0";
    static final String EXECUTE = "E\0\0\0\0\0";
    static final String FLUSH = "H";
    static final String SYNC = "S";

    private final Socket socket;
    private final DataInputStream in;
    private final DataOutputStream out;
    private final Map<String, String> reports = new HashMap<>();
    private volatile @Nullable RateLimiter pace;
    private int processId;
    private final List<String> tags = new ArrayList<>();
    private String lastValue = "";

    Wire(TestCluster cluster) throws IOException {
        this(cluster, 0);
    }

    Wire(TestCluster cluster, int gateway) throws IOException {
        this(cluster, gateway, "minitable");
    }

    Wire(TestCluster cluster, int gateway, String user) throws IOException {
        socket = new Socket(InetAddress.getLoopbackAddress(), cluster.sqlPort() + gateway);
        socket.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
        in = new DataInputStream(new FilterInputStream(socket.getInputStream()) {
            @Override
            public int read(byte[] bytes, int offset, int length) throws IOException {
                RateLimiter limit = pace;
                if (limit == null) {
                    return super.read(bytes, offset, length);
                }
                int count = super.read(bytes, offset, Math.min(length, 4_096));
                double _ = limit.acquire(Math.max(1, count));
                return count;
            }
        });
        out = new DataOutputStream(new BufferedOutputStream(socket.getOutputStream()));
        write("\0\3\0\0user\0" + user + "\0database\0minitable\0\0");
        out.flush();
        readThrough('Z');
    }

    static String parse(String sql) {
        return "P\0" + sql + "\0\0\0";
    }

    static String query(String sql) {
        return "Q" + sql + "\0";
    }

    /** Any thread may change it. */
    void readAt(double bytesASecond) {
        pace = RateLimiter.create(bytesASecond);
    }

    int processId() {
        return processId;
    }

    /** The value of a query of one row and one column. */
    String value(String sql) throws IOException {
        assertThat(send(query(sql)).readThrough('Z')).isEqualTo("T D C Z");
        return lastValue;
    }

    /** The last value that has been read. */
    String lastValue() {
        return lastValue;
    }

    /** The command tags among the answers that were last read. */
    List<String> tags() {
        return tags;
    }

    /** What the server has last reported of a setting. */
    String reported(String setting) {
        return reports.get(setting);
    }

    Wire send(String... messages) throws IOException {
        for (String message : messages) {
            out.write(message.charAt(0));
            write(message.substring(1));
        }
        out.flush();
        return this;
    }

    private void write(String body) throws IOException {
        out.writeInt(body.length() + Integer.BYTES);
        out.write(body.getBytes(ISO_8859_1));
    }

    /** The types of the answers up to one of this type, or to the end. An error is given as its SQLSTATE. */
    String readThrough(char last) throws IOException {
        var answers = new StringJoiner(" ");
        tags.clear();
        for (int type = in.read(); type >= 0; type = in.read()) {
            byte[] body = in.readNBytes(in.readInt() - Integer.BYTES);
            String text = new String(body, ISO_8859_1);
            answers.add(type == 'E' ? text.split("\0C", -1)[1].substring(0, 5) : Character.toString(type));
            switch (type) {
                case 'C' -> tags.add(text.substring(0, text.length() - 1));
                case 'K' -> processId = ByteBuffer.wrap(body).getInt();
                case 'D' -> lastValue = text.substring(Short.BYTES + Integer.BYTES);
                case 'S' -> reports.put(text.split("\0", -1)[0], text.split("\0", -1)[1]);
                default -> {}
            }
            if (type == last) {
                break;
            }
        }
        return answers.toString();
    }

    String readToEnd() throws IOException {
        return readThrough('\0');
    }

    @Override
    public void close() throws IOException {
        socket.close();
    }
}
