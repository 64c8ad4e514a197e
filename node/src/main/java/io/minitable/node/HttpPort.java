package io.minitable.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.minitable.rpc.net.Certificates;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** Serves the checks of {@link Health} and {@code /metrics}, over TLS if the node has certificates. */
public final class HttpPort {
    /** Names the process that answers a check, so that another on the same port is not mistaken for it. */
    public static final String PROCESS_HEADER = "Minitable-Pid";

    private HttpPort() {}

    /** Call it before the roles start, so that a node that takes minutes to recover its files is seen to live. */
    static HttpServer open(NodeOptions options, Optional<Certificates> certificates, Health health) throws IOException {
        HttpServer server = bind(options.listenOn(options.httpPort()), certificates);
        server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
        serveCheck(server, "/live", Optional::empty);
        serveCheck(server, "/health", () -> health.trouble().map(why -> "not serving: " + why));
        serveCheck(server, "/safe-to-stop", () -> health.objectionToStopping().map(why -> "not safe to stop: " + why));
        server.start();
        return server;
    }

    private static void serveCheck(HttpServer server, String path, Supplier<Optional<String>> check) {
        server.createContext(path, exchange -> {
            Optional<String> failure = check.get();
            exchange.getResponseHeaders()
                    .set(PROCESS_HEADER, Long.toString(ProcessHandle.current().pid()));
            respond(exchange, failure.isEmpty() ? 200 : 503, "text/plain", failure.orElse("ok") + "\n");
        });
    }

    static void serveMetrics(HttpServer server, PrometheusMeterRegistry meters) {
        server.createContext(
                "/metrics", exchange -> respond(exchange, 200, "text/plain; version=0.0.4", meters.scrape()));
    }

    private static HttpServer bind(InetSocketAddress address, Optional<Certificates> certificates) throws IOException {
        if (certificates.isEmpty()) {
            return HttpServer.create(address, 0);
        }
        HttpsServer server = HttpsServer.create(address, 0);
        server.setHttpsConfigurator(new HttpsConfigurator(certificates.get().forHttpsServer()));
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
