package io.minitable.node.console;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.LoadingCache;
import com.google.common.net.HostAndPort;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.net.Certificates;
import io.minitable.rpc.net.Credentials;
import io.minitable.sql.parse.Parser;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** The console's way to the gateway beside it. It runs single queries, and nothing that writes. */
final class SqlAccess {
    private static final int MAX_QUERIES = 32;
    private static final int MAX_QUERIES_OF_A_USER = 4;
    private static final String MAX_ROW_BYTES = "8M";

    private final String url;
    private final Optional<Certificates> certificates;
    private final Cluster cluster;
    private final Semaphore turns = new Semaphore(MAX_QUERIES, true);
    private final LoadingCache<String, Semaphore> turnsByUser =
            Caffeine.newBuilder().weakValues().build(_ -> new Semaphore(MAX_QUERIES_OF_A_USER, true));
    // A page asks every two seconds, and a login is slow on purpose. Each is kept with the version of the roles that
    // admitted it.
    private final Cache<Login, Long> recentLogins = Caffeine.newBuilder()
            .maximumSize(100)
            .expireAfterWrite(Duration.ofSeconds(20))
            .build();

    record Login(String user, String password) {
        @Override
        public String toString() {
            return user;
        }
    }

    /** A query, and the value of {@code minitable.sample} to run it under. Without one it has the user's own, which no ceiling refuses. */
    record Query(String sql, @Nullable String sample) {}

    SqlAccess(InetSocketAddress address, Optional<Certificates> certificates, Cluster cluster) {
        InetAddress host =
                address.getAddress().isAnyLocalAddress() ? InetAddress.getLoopbackAddress() : address.getAddress();
        this.url =
                "jdbc:postgresql://" + HostAndPort.fromParts(host.getHostAddress(), address.getPort()) + "/minitable";
        this.certificates = certificates;
        this.cluster = cluster;
    }

    boolean needsLogin() {
        return certificates.isPresent();
    }

    boolean accepts(Login login) {
        boolean rolesAreCurrent = cluster.catalogVouchedFor().isDone();
        long rolesVersion = cluster.catalog().state().getRolesVersion();
        if (rolesAreCurrent && Objects.equals(recentLogins.getIfPresent(login), rolesVersion)) {
            return true;
        }
        try (Connection _ = connect(login)) {
            recentLogins.put(login, rolesVersion);
            return true;
        } catch (SQLException refused) {
            return false;
        }
    }

    private Connection connect(Login login) throws SQLException {
        Properties properties = certificates
                .map(Certificates::jdbcPropertiesForOwnGateway)
                .orElseGet(() -> Credentials.jdbcProperties(Optional.empty()));
        properties.setProperty("user", login.user);
        properties.setProperty("password", login.password);
        // The driver then sends a statement's text as it is, and does not split it by a grammar of its own.
        properties.setProperty("preferQueryMode", "extendedForPrepared");
        properties.setProperty("maxResultBuffer", MAX_ROW_BYTES);
        return DriverManager.getConnection(url, properties);
    }

    Listing run(Login login, Query query) throws SQLException {
        return run(login, query, statement -> Listing.read(statement, query.sql));
    }

    /** The stored tables that the query would read at the session's rate, through views too. It reads no row. */
    List<String> tablesOf(Login login, Query query) throws SQLException {
        return run(login, query, statement -> {
            List<String> names = new ArrayList<>();
            try (ResultSet tables = statement.executeQuery("EXPLAIN (TABLES) " + query.sql)) {
                while (tables.next()) {
                    names.add(tables.getString(1));
                }
            }
            return names;
        });
    }

    private interface Reader<T> {
        T read(Statement statement) throws SQLException;
    }

    private <T> T run(Login login, Query query, Reader<T> reader) throws SQLException {
        // The gateway reads the text with this same parser, and refuses any write in a transaction block.
        Parser.parseQuery(query.sql.replaceFirst(";\\s*$", ""));
        Semaphore ownTurns = turnsByUser.get(login.user);
        ownTurns.acquireUninterruptibly();
        turns.acquireUninterruptibly();
        try (Connection connection = connect(login);
                PreparedStatement setting =
                        connection.prepareStatement("SELECT set_config('minitable.sample', ?, false)");
                Statement statement = connection.createStatement()) {
            if (query.sample != null) {
                setting.setString(1, query.sample);
                setting.execute();
            }
            connection.setAutoCommit(false);
            statement.setEscapeProcessing(false);
            return reader.read(statement);
        } finally {
            turns.release();
            ownTurns.release();
        }
    }
}
