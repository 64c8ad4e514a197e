package io.minitable.acceptance.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.minitable.acceptance.TestCluster;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.net.SocketException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Speaks the protocol by hand, as a broken client would. */
class WireTest {
    private static final String STARTUP = "\0\3\0\0user\0minitable\0\0";
    private static final String NO_FORMATS = "\0\0";
    private static final List<String> CONVERSATION = List.of(
            "Ps\0SELECT $1::integer + 1, $2::text[]\0\0\0",
            "DSs\0",
            "Bp\0s\0\0\2\0\1\0\0\0\2\0\0\0\4\0\0\0\7\0\0\0\3{a}" + NO_FORMATS,
            "Ep\0\0\0\0\1",
            "CPp\0",
            "S",
            "QBEGIN; SET TimeZone = 'Asia/Tokyo'; ROLLBACK\0",
            "QCOPY wire_rows FROM STDIN\0",
            "d1\tone\n2\t",
            "fgave up\0",
            "QSELECT 1\0");

    @BeforeAll
    static void create() throws SQLException {
        TestCluster.shared().execute("CREATE TABLE wire_rows (id integer PRIMARY KEY, name text)");
    }

    @Test
    void theAnswersComeInTheProtocolsOrderAndAFailedCopyWritesNothing() throws Exception {
        assertThat(exchange(bytes(CONVERSATION)).types().replaceAll("^RS+K", ""))
                .isEqualTo("Z" + "1tT2Ds3Z" + "CCCZ" + "GEZ" + "TDCZ");
        assertThat(TestCluster.shared().value("SELECT count(*) FROM wire_rows")).isEqualTo("0");
    }

    @Test
    void afterAnErrorAPipelineIsSkippedUpToItsSync() throws Exception {
        List<String> pipeline = List.of("P\0SELEC 1\0\0\0", "B\0\0\0\0\0\0" + NO_FORMATS, "E\0\0\0\0\0", "S", "Q\0");
        assertThat(exchange(bytes(pipeline)).types()).endsWith("KZ" + "EZ" + "IZ");
    }

    @Test
    void writesThatArriveTogetherGetTheAnswersThatEachWouldAlone() throws Exception {
        TestCluster.shared().execute("CREATE TABLE wire_batch (id integer PRIMARY KEY)");
        String bind = "B\0\0\0\0\0\0" + NO_FORMATS;
        String execute = "E\0\0\0\0\0";
        String insert = "INSERT INTO wire_batch VALUES (%d);";
        List<String> messages = List.of(
                "P\0" + insert.formatted(1) + "\0\0\0",
                bind,
                execute,
                "S",
                "P\0" + insert.formatted(2) + "\0\0\0",
                bind,
                "DP\0",
                execute,
                bind,
                execute,
                "P\0" + insert.formatted(3) + "\0\0\0",
                bind,
                execute,
                "S",
                "Q" + insert.repeat(4).formatted(4, 5, 1, 6) + "\0");

        Answers answers = exchange(bytes(messages));

        assertThat(answers.types()).endsWith("KZ" + "12CZ" + "12nC" + "2EZ" + "CCEZ");
        assertThat(answers.sqlStates()).containsExactly("23505", "23505");
        assertThat(TestCluster.shared().value("SELECT string_agg(id::text, ' ' ORDER BY _commit_ts) FROM wire_batch"))
                .isEqualTo("1");
    }

    @Test
    void damagedConversationsEndWithoutAnInternalErrorOrAHang() throws Exception {
        Random random = new Random(1);
        Set<String> sqlStates = new TreeSet<>();
        for (int round = 0; round < 300; round++) {
            List<String> messages = new ArrayList<>(CONVERSATION);
            int victim = random.nextInt(messages.size());
            StringBuilder damaged = new StringBuilder(messages.get(victim));
            int place = random.nextInt(damaged.length());
            switch (random.nextInt(4)) {
                case 0 -> damaged.setLength(place + 1);
                case 1 -> damaged.insert(place + 1, (char) random.nextInt(256));
                case 2 -> damaged.setCharAt(place, (char) random.nextInt(256));
                default -> Collections.swap(messages, random.nextInt(messages.size()), random.nextInt(messages.size()));
            }
            messages.set(victim, damaged.toString());
            sqlStates.addAll(exchange(bytes(messages)).sqlStates());
        }
        assertThat(sqlStates).contains("08P01", "22021").doesNotContain("XX000");
        assertThat(TestCluster.shared().value("SELECT 1")).isEqualTo("1");
    }

    private record Answers(String types, List<String> sqlStates) {}

    /** Each message is its type and its body, a character for a byte. Two goodbyes follow, since a COPY swallows one. */
    private static byte[] bytes(List<String> messages) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        out.writeInt(STARTUP.length() + Integer.BYTES);
        out.writeBytes(STARTUP);
        for (String message :
                Stream.concat(messages.stream(), Stream.of("X", "X")).toList()) {
            out.write(message.charAt(0));
            out.writeInt(message.length() - 1 + Integer.BYTES);
            out.writeBytes(message.substring(1));
        }
        return bytes.toByteArray();
    }

    private static Answers exchange(byte[] request) throws IOException {
        StringBuilder types = new StringBuilder();
        List<String> sqlStates = new ArrayList<>();
        try (Socket socket = new Socket(
                InetAddress.getLoopbackAddress(), TestCluster.shared().sqlPort())) {
            socket.setSoTimeout((int) TestCluster.PATIENCE.toMillis());
            socket.getOutputStream().write(request);
            DataInputStream in = new DataInputStream(socket.getInputStream());
            for (int type = in.read(); type >= 0; type = in.read()) {
                String body = new String(in.readNBytes(in.readInt() - Integer.BYTES), UTF_8);
                types.append((char) type);
                if (type == 'E') {
                    sqlStates.add(body.substring(body.indexOf("\0C") + 2).substring(0, 5));
                }
            }
        } catch (SocketException reset) {
            types.append('!');
        }
        return new Answers(types.toString(), sqlStates);
    }
}
