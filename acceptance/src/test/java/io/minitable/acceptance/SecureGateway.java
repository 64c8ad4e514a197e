package io.minitable.acceptance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** One node, a controller and gateway, that demands certificates of other nodes and passwords of users. */
public record SecureGateway(Path certificates, PortBlock ports, Program node) implements AutoCloseable {
    /** Makes new certificates in the folder and starts the node, without waiting for it to serve. */
    public static SecureGateway start(Path folder, String passwordFileText) throws IOException, InterruptedException {
        Program.minitable(folder, "certs", "--dir=certs").awaitExit(0);
        Files.writeString(folder.resolve("password"), passwordFileText);
        PortBlock ports = PortBlock.reserve();
        Program node = Program.minitable(
                folder,
                "node",
                "--roles=controller,gateway",
                "--join=127.0.0.1:" + ports.first(),
                "--port=" + ports.first(),
                "--sql-port=" + (ports.first() + 2),
                "--data-dir=data",
                "--certs=certs",
                "--set=gateway.admin_password_file=password");
        return new SecureGateway(folder.resolve("certs"), ports, node);
    }

    public String controllerAddress() {
        return "127.0.0.1:" + ports.first();
    }

    public String httpsAddress() {
        return "127.0.0.1:" + (ports.first() + 1);
    }

    public String sqlAddress() {
        return "127.0.0.1:" + (ports.first() + 2);
    }

    @Override
    public void close() throws IOException {
        try (ports) {
            node.close();
        }
    }
}
