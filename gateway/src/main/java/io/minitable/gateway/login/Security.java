package io.minitable.gateway.login;

import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.rpc.net.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's credentials. With a certificate it takes only encrypted connections, and only users with passwords.
 *
 * @param adminPassword that of the built-in admin, until ALTER ROLE sets one
 */
public record Security(@Nullable Certificates tls, @Nullable ScramVerifier adminPassword) {
    public static final String PASSWORD_FILE_SETTING = "gateway.admin_password_file";

    public static Security read(Settings settings, Optional<Certificates> certificates, boolean isLoopback) {
        String passwordFile = settings.text(PASSWORD_FILE_SETTING, "");
        if (!isLoopback && certificates.isEmpty()) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "a gateway that listens beyond loopback needs certificates", "Make them with: minitable certs");
        }
        if (certificates.isPresent() && passwordFile.isEmpty()) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "a gateway with certificates lets nobody in without a password, and its admin has none",
                    "Put one in a file, and pass --set gateway.admin_password_file=FILE.");
        }
        return new Security(
                certificates.orElse(null), passwordFile.isEmpty() ? null : readPassword(Path.of(passwordFile)));
    }

    private static ScramVerifier readPassword(Path file) {
        try {
            String password = Files.readString(file).strip();
            if (password.isEmpty()) {
                throw SqlState.CONFIGURATION_ERROR.error("the admin's password file " + file + " is empty");
            }
            return ScramVerifier.forPassword(password);
        } catch (IOException unreadable) {
            throw SqlState.CONFIGURATION_ERROR.error("cannot read gateway.admin_password_file: " + unreadable);
        }
    }

    boolean trustsUsersWithoutPassword() {
        return tls == null && adminPassword == null;
    }
}
