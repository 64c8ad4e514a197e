package io.minitable.tablet.backup;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;

/** An object store on loopback, whose next uploads meet the faults that are queued. */
final class MockS3 implements AutoCloseable {
    enum Fault {
        NONE,
        /** A bit changes on the way. */
        FLIP,
        /** A bit changes, and the store pays no heed to Content-MD5. */
        UNCHECKED_FLIP,
        /** The ETag is no MD5, as in an encrypted bucket. */
        OPAQUE_TAG,
        CONFLICT,
        /** The store stops reading, and leaves the connection open. */
        STALL
    }

    final Map<String, byte[]> objects = new ConcurrentHashMap<>();
    final Queue<Fault> faults = new ConcurrentLinkedQueue<>();
    volatile String lastAuthorization = "";
    volatile boolean hangsUpOnNextDelete;
    volatile boolean overwrites;

    /** For some paths, how many more requests fail. */
    final Multiset<String> errorsToCome = ConcurrentHashMultiset.create();

    private final HttpServer server;

    MockS3() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/", this::serve);
        server.start();
    }

    String endpoint() {
        return "http://127.0.0.1:" + server.getAddress().getPort();
    }

    private void serve(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        byte[] stored = objects.get(path);
        lastAuthorization = exchange.getRequestHeaders().getFirst("Authorization");
        if (errorsToCome.remove(path)) {
            refuse(exchange, 500, "InternalError");
        } else if (exchange.getRequestMethod().equals("PUT")) {
            put(exchange, path, faults.isEmpty() ? Fault.NONE : faults.remove());
        } else if (exchange.getRequestMethod().equals("DELETE") && hangsUpOnNextDelete) {
            hangsUpOnNextDelete = false;
            exchange.close();
        } else if (exchange.getRequestMethod().equals("DELETE")) {
            objects.remove(path);
            answer(exchange, 204, new byte[0]);
        } else if (stored == null) {
            refuse(exchange, 404, "NoSuchKey");
        } else {
            answer(exchange, 206, stored);
        }
    }

    @SuppressWarnings("deprecation") // The protocol prescribes MD5.
    private void put(HttpExchange exchange, String path, Fault fault) throws IOException {
        if (fault == Fault.STALL) {
            return;
        }
        byte[] content = withoutChunks(exchange.getRequestBody().readAllBytes());
        if (fault == Fault.FLIP || fault == Fault.UNCHECKED_FLIP) {
            content[content.length / 2] ^= 1;
        }
        HashCode md5 = Hashing.md5().hashBytes(content);
        String claimed = exchange.getRequestHeaders().getFirst("Content-MD5");
        if (fault == Fault.CONFLICT) {
            refuse(exchange, 409, "ConditionalRequestConflict");
        } else if (fault != Fault.UNCHECKED_FLIP
                && claimed != null
                && !claimed.equals(Base64.getEncoder().encodeToString(md5.asBytes()))) {
            refuse(exchange, 400, "BadDigest");
        } else if (objects.putIfAbsent(path, content) != null && !overwrites) {
            refuse(exchange, 412, "PreconditionFailed");
        } else {
            objects.put(path, content);
            exchange.getResponseHeaders().set("ETag", "\"" + (fault == Fault.OPAQUE_TAG ? "0" : md5) + "\"");
            answer(exchange, 200, new byte[0]);
        }
    }

    /** Without TLS the SDK sends signed chunks, each after a line that begins with its length. */
    private static byte[] withoutChunks(byte[] body) {
        String text = new String(body, ISO_8859_1);
        var content = new ByteArrayOutputStream();
        for (int line = 0; line < body.length; ) {
            int length = Integer.parseInt(text.substring(line, text.indexOf(';', line)), 16);
            int start = text.indexOf('\n', line) + 1;
            content.write(body, start, length);
            line = start + length + 2;
        }
        return content.toByteArray();
    }

    private static void refuse(HttpExchange exchange, int status, String code) throws IOException {
        answer(exchange, status, ("<Error><Code>" + code + "</Code></Error>").getBytes(ISO_8859_1));
    }

    private static void answer(HttpExchange exchange, int status, byte[] body) throws IOException {
        try (exchange) {
            exchange.sendResponseHeaders(status, body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }
}
