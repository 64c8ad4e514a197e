package io.minitable.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.minitable.rpc.net.Credentials;
import io.minitable.rpc.net.ProcessEnvironment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Serves {@code /health} and {@code /metrics}, over TLS if the node has certificates. */
public final class HttpPort {
    /** Names the process that answers {@code /health}, so that another on the same port is not mistaken for it. */
    public static final String PROCESS_HEADER = "Minitable-Pid";

    private HttpPort() {}

    static HttpServer open(NodeOptions options, PrometheusMeterRegistry meters, Supplier<Optional<String>> troubles)
            throws IOException {
        HttpServer server =
                bind(options.listenOn(options.httpPort()), ProcessEnvironment.credentials(options.settings()));
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        server.createContext("/health", exchange -> {
            Optional<String> trouble = troubles.get();
            exchange.getResponseHeaders()
                    .set(PROCESS_HEADER, Long.toString(ProcessHandle.current().pid()));
            respond(
                    exchange,
                    trouble.isEmpty() ? 200 : 503,
                    "text/plain",
                    trouble.map(why -> "not serving: " + why).orElse("ok") + "\n");
        });
        server.createContext(
                "/metrics", exchange -> respond(exchange, 200, "text/plain; version=0.0.4", meters.scrape()));
        server.start();
        return server;
    }

    private static HttpServer bind(InetSocketAddress address, Optional<Credentials> credentials) throws IOException {
        if (credentials.isEmpty()) {
            return HttpServer.create(address, 0);
        }
        HttpsServer server = HttpsServer.create(address, 0);
        server.setHttpsConfigurator(new HttpsConfigurator(credentials.get().forHttpsServer()));
        return server;
    }

    /** Sends the whole answer, and ends the exchange. */
    public static void respond(HttpExchange exchange, int status, String type, String text) throws IOException {
        try (exchange) {
            byte[] body = text.getBytes(UTF_8);
            exchange.getResponseHeaders().set("Content-Type", type + "; charset=utf-8");
            exchange.sendResponseHeaders(status, body.length);
            exchange.getResponseBody().write(body);
        }
    }
}
