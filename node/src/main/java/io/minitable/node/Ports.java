package io.minitable.node;

import io.minitable.core.SqlState;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;

/** A new folder is bound to its addresses for good, so a port that is taken must be found before the folder is made. */
public final class Ports {
    private Ports() {}

    /** Fails unless the address can be listened on, and then names the option that chooses another. */
    public static void requireFree(InetSocketAddress address, String option) throws IOException {
        try (ServerSocket trial = new ServerSocket()) {
            trial.bind(address);
        } catch (BindException taken) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "cannot listen on %s:%d: %s"
                            .formatted(address.getHostString(), address.getPort(), taken.getMessage()),
                    "Stop what uses the port, or choose another " + option + ".");
        }
    }
}
