package io.minitable.node;

import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.rpc.net.Address;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What a node was told on its command line. */
public record NodeOptions(
        String name,
        Set<RoleName> roles,
        Address address,
        int httpPort,
        List<String> controllers,
        Path dataDir,
        Settings settings) {
    /** Comes before the name in the error for a setting that no role reads. */
    public static final String NO_SUCH_SETTING = "there is no setting ";

    int sqlPort() {
        return settings.orZero().count("gateway.sql_port", 0);
    }

    InetSocketAddress listenOn(int port) {
        return new InetSocketAddress(settings.text("node.listen", "127.0.0.1"), port);
    }

    void requireFreePorts() {
        Map<Integer, String> optionsByPort = new LinkedHashMap<>();
        claim(optionsByPort, address.port(), "--port");
        claim(optionsByPort, httpPort, "--http-port");
        if (roles.contains(RoleName.GATEWAY)) {
            claim(optionsByPort, sqlPort(), "--sql-port");
        }
    }

    private void claim(Map<Integer, String> optionsByPort, int port, String option) {
        if (port < 1 || port > 0xFFFF) {
            throw SqlState.CONFIGURATION_ERROR.error(option + " must be from 1 to 65535");
        }
        String rival = optionsByPort.put(port, option);
        if (rival != null) {
            throw SqlState.CONFIGURATION_ERROR.error(rival + " and " + option + " are both " + port);
        }
        Ports.requireFree(listenOn(port), option);
    }

    /**
     * To be called once the roles have read their settings. One list may be given to all nodes, so the settings of a role
     * that this node lacks are let pass.
     */
    void refuseUnknownSettings() {
        List<String> prefixesOfOthers = new ArrayList<>(Arrays.stream(RoleName.values())
                .filter(role -> !roles.contains(role))
                .map(role -> role + ".")
                .toList());
        if (!roles.contains(RoleName.TABLET) && !roles.contains(RoleName.CONTROLLER)) {
            prefixesOfOthers.add("replication.");
        }
        if (!roles.contains(RoleName.TABLET)) {
            prefixesOfOthers.add("backup.");
        }
        for (String setting : settings.unread()) {
            if (prefixesOfOthers.stream().noneMatch(setting::startsWith)) {
                throw SqlState.CONFIGURATION_ERROR.error(NO_SUCH_SETTING + setting, "See docs/settings.md.");
            }
        }
    }
}
