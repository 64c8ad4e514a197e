package io.minitable.cli.load;

import static java.util.Objects.requireNonNull;

import io.minitable.core.SqlState;
import io.minitable.node.local.Layout;
import io.minitable.node.local.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Optional;
import java.util.Properties;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.ds.PGSimpleDataSource;
import picocli.CommandLine.Option;

/** Which gateway to connect to, and as whom. A password comes from PGPASSWORD or ~/.pgpass, never from an argument. */
final class GatewayOptions {
    private static final Pattern POSIX_OFFSET = Pattern.compile("\\s*([A-Za-z]+[-+]?\\d[\\d:]*|[-+]?\\d+:.*)\\s*");

    @Option(names = "--dir", paramLabel = "DIR", description = "A local cluster's folder, instead of a host and port.")
    @Nullable
    Path clusterDir;

    @Option(names = "--host", description = "A gateway. Default ${DEFAULT-VALUE}.")
    String host = "127.0.0.1";

    @Option(names = "--port", description = "Its SQL port. Default ${DEFAULT-VALUE}.")
    int port = Layout.DEFAULT_BASE_PORT;

    @Option(
            names = "--user",
            description = "Default ${DEFAULT-VALUE}. The password is read from PGPASSWORD or ~/.pgpass.")
    String user = "minitable";

    @Option(names = "--ca", paramLabel = "FILE", description = "Use TLS, and trust only this authority's certificate.")
    @Nullable
    Path authority;

    @Option(names = "--time-zone", paramLabel = "ZONE", description = "Of times that name none. Default UTC.")
    String timeZone = "UTC";

    Connection connect() throws IOException, SQLException {
        if (POSIX_OFFSET.matcher(timeZone).matches()) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "--time-zone " + timeZone
                            + " is ambiguous: PostgreSQL counts such an offset westward, and ISO 8601 eastward",
                    "Name a region, such as Asia/Tokyo, or the hours east of Greenwich, such as 9 or -3.5.");
        }
        var source = new PGSimpleDataSource();
        source.setServerNames(new String[] {host});
        source.setPortNumbers(new int[] {
            clusterDir == null ? port : LocalCluster.open(clusterDir).layout().basePort()
        });
        source.setDatabaseName("minitable");
        if (authority != null) {
            source.setSslMode("verify-full");
            source.setSslRootCert(authority.toString());
        }
        // Not through DriverManager, which takes a tenth of a second to load DuckDB's driver too.
        Properties login = new Properties();
        login.setProperty("user", user);
        Optional.ofNullable(System.getenv("PGPASSWORD")).ifPresent(password -> login.setProperty("password", password));
        Connection connection = requireNonNull(new Driver().connect(source.getURL(), login));
        // The driver asks for this machine's zone, and a file should not load differently on another.
        try (var statement = connection.prepareStatement("SELECT set_config('TimeZone', ?, false)")) {
            statement.setString(1, timeZone);
            statement.execute();
        } catch (SQLException failure) {
            connection.close();
            throw failure;
        }
        return connection;
    }
}
