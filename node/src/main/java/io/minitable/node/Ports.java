package io.minitable.node;

import io.minitable.core.SqlState;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Optional;

/** A new folder is bound to its addresses for good, so a port that is taken must be found before the folder is made. */
public final class Ports {
    private Ports() {}

    /** Fails unless the address can be listened on, and then names the option that chooses another. */
    public static void requireFree(InetSocketAddress address, String option) {
        whyTaken(address).ifPresent(reason -> {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "cannot listen on %s:%d: %s".formatted(address.getHostString(), address.getPort(), reason),
                    "Stop what uses the port, or choose another " + option + ".");
        });
    }

    public static boolean isFree(InetSocketAddress address) {
        return whyTaken(address).isEmpty();
    }

    private static Optional<String> whyTaken(InetSocketAddress address) {
        try (ServerSocket trial = new ServerSocket()) {
            trial.bind(address);
            return Optional.empty();
        } catch (IOException taken) {
            return Optional.of(String.valueOf(taken.getMessage()));
        }
    }
}
