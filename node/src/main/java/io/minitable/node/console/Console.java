package io.minitable.node.console;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.io.ByteStreams;
import com.google.common.io.Resources;
import com.google.common.net.HostAndPort;
import com.google.common.net.InetAddresses;
import com.sun.net.httpserver.BasicAuthenticator;
import com.sun.net.httpserver.HttpContext;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.minitable.core.MinitableException;
import io.minitable.node.HttpPort;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.net.ProcessEnvironment;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.sql.SQLException;
import java.util.Base64;
import java.util.Map;
import java.util.Objects;

/** Serves the console's files and answers its requests. */
public final class Console {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final String JSON_TYPE = "application/json";
    private static final int MAX_REQUEST_BYTES = 256 * 1024;
    private static final Map<String, String> TYPES_BY_FILE = Map.of(
            "index.html", "text/html",
            "console.css", "text/css",
            "main.js", "text/javascript",
            "elements.js", "text/javascript",
            "charts.js", "text/javascript",
            "overview.js", "text/javascript",
            "panels.js", "text/javascript",
            "query.js", "text/javascript");

    private final Overview overview;
    private final SqlAccess sql;

    private Console(Overview overview, SqlAccess sql) {
        this.overview = overview;
        this.sql = sql;
    }

    public static void serve(
            HttpServer server, ProcessEnvironment environment, Cluster cluster, InetSocketAddress sqlAddress) {
        SqlAccess sql = new SqlAccess(sqlAddress, environment.certificates(), cluster);
        HttpContext context = server.createContext("/", new Console(new Overview(environment, cluster), sql)::handle);
        if (sql.needsLogin()) {
            context.setAuthenticator(new BasicAuthenticator("Minitable", UTF_8) {
                @Override
                public boolean checkCredentials(String user, String password) {
                    return sql.accepts(new SqlAccess.Login(user, password));
                }
            });
        }
    }

    private void handle(HttpExchange exchange) throws IOException {
        exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'self'; frame-ancestors 'none'");
        exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
        exchange.getResponseHeaders().set("Cache-Control", "no-store");
        String path = exchange.getRequestURI().getPath();
        String file = path.equals("/") ? "index.html" : path.substring(1);
        if (!sql.needsLogin() && !isAddressedToLoopback(exchange)) {
            HttpPort.respond(exchange, 403, "text/plain", "Without a login, the console answers only as localhost.\n");
        } else if (TYPES_BY_FILE.containsKey(file)) {
            String text = Resources.toString(Resources.getResource(Console.class, file), UTF_8);
            HttpPort.respond(exchange, 200, TYPES_BY_FILE.get(file), text);
        } else if (path.equals("/api/overview")) {
            answer(exchange, overview::read);
        } else if (path.equals("/api/query") && isJsonPost(exchange)) {
            answer(exchange, () -> sql.run(login(exchange), readQuery(exchange)));
        } else if (path.equals("/api/tables") && isJsonPost(exchange)) {
            answer(exchange, () -> sql.tablesOf(login(exchange), readQuery(exchange)));
        } else {
            HttpPort.respond(exchange, 404, "text/plain", "Not found\n");
        }
    }

    /** A web page elsewhere can point a name of its own at 127.0.0.1, but then that name is in the request. */
    private static boolean isAddressedToLoopback(HttpExchange exchange) {
        String host = HostAndPort.fromString(
                        Objects.toString(exchange.getRequestHeaders().getFirst("Host"), ""))
                .getHost();
        return host.equals("localhost")
                || (InetAddresses.isInetAddress(host)
                        && InetAddresses.forString(host).isLoopbackAddress());
    }

    /** A browser lets no other site send this type without asking us first. */
    private static boolean isJsonPost(HttpExchange exchange) {
        return exchange.getRequestMethod().equals("POST")
                && JSON_TYPE.equals(exchange.getRequestHeaders().getFirst("Content-Type"));
    }

    private static SqlAccess.Query readQuery(HttpExchange exchange) throws IOException {
        return JSON.readValue(ByteStreams.limit(exchange.getRequestBody(), MAX_REQUEST_BYTES), SqlAccess.Query.class);
    }

    private SqlAccess.Login login(HttpExchange exchange) {
        if (!sql.needsLogin()) {
            return new SqlAccess.Login("minitable", "");
        }
        String encoded = exchange.getRequestHeaders().getFirst("Authorization").substring("Basic ".length());
        String[] pair = new String(Base64.getDecoder().decode(encoded), UTF_8).split(":", 2);
        return new SqlAccess.Login(pair[0], pair[1]);
    }

    private interface Answer {
        Object get() throws IOException, SQLException;
    }

    private static void answer(HttpExchange exchange, Answer answer) throws IOException {
        try {
            HttpPort.respond(exchange, 200, JSON_TYPE, JSON.writeValueAsString(answer.get()));
        } catch (SQLException | MinitableException | JsonProcessingException failed) {
            HttpPort.respond(
                    exchange,
                    400,
                    JSON_TYPE,
                    JSON.writeValueAsString(Map.of("error", String.valueOf(failed.getMessage()))));
        }
    }
}
