package io.minitable.node;

import io.minitable.core.Settings;
import io.minitable.rpc.net.Address;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;

/** What a node was told on its command line. */
record NodeOptions(
        String name,
        Set<RoleName> roles,
        Address address,
        int httpPort,
        List<String> controllers,
        Path dataDir,
        Settings settings) {

    int sqlPort() {
        return settings.count("gateway.sql_port", 0);
    }

    InetSocketAddress listenOn(int port) {
        return new InetSocketAddress(settings.text("node.listen", "127.0.0.1"), port);
    }
}
