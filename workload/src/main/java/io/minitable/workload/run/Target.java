package io.minitable.workload.run;

import io.minitable.client.ClientOptions;
import io.minitable.client.MinitableClient;
import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
import io.minitable.rpc.net.Credentials;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * The cluster under load. With certificates, SQL logs in as {@code minitable} with the password in {@code PGPASSWORD}.
 *
 * @param localNodes its nodes, if they are on this machine, so that their CPU time can be counted
 */
public record Target(
        List<String> controllers,
        List<String> gateways,
        @Nullable Path certificates,
        List<LocalNode> localNodes) {
    // Longer than the faults that tests inject, so that nearly every write learns its outcome.
    private static final Duration WRITE_TIMEOUT = Duration.ofMinutes(2);

    public static Target of(LocalCluster cluster) {
        return new Target(
                cluster.layout().controllerAddresses(),
                cluster.sqlAddresses(),
                cluster.layout().certificates().orElse(null),
                cluster.nodes());
    }

    public MinitableClient newClient() {
        return MinitableClient.connect(
                controllers, ClientOptions.DEFAULTS.withTimeout(WRITE_TIMEOUT).withCertificates(certificates));
    }

    /** Connects to any of the gateways. */
    public Connection connect(Duration socketTimeout) throws SQLException {
        Properties properties =
                Credentials.jdbcProperties(Optional.ofNullable(certificates).map(Credentials::new));
        properties.setProperty("user", "minitable");
        properties.setProperty("password", Objects.toString(System.getenv("PGPASSWORD"), ""));
        properties.setProperty("socketTimeout", Long.toString(socketTimeout.toSeconds()));
        String gateway = gateways.get(ThreadLocalRandom.current().nextInt(gateways.size()));
        return DriverManager.getConnection("jdbc:postgresql://" + gateway + "/minitable", properties);
    }
}
