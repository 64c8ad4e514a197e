package io.minitable.node;

import io.minitable.core.MinitableException;
import io.minitable.core.Settings;
import io.minitable.core.SqlState;
import io.minitable.rpc.net.Address;
import io.minitable.rpc.net.ProcessEnvironment;
import io.minitable.rpc.net.ThreadPriority;
import java.io.IOException;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code minitable node}. It has a main method of its own, by which a local cluster starts its processes. */
@Command(name = "node", description = "Run one node in the foreground.")
public final class NodeCommand implements Callable<Integer> {
    @Option(
            names = "--roles",
            required = true,
            split = ",",
            paramLabel = "ROLE",
            description = "Any of: ${COMPLETION-CANDIDATES}.")
    private List<RoleName> roles = List.of();

    @Option(
            names = "--join",
            required = true,
            split = ",",
            paramLabel = "HOST:PORT",
            description = "The addresses of all the controllers. A controller lists its own too.")
    private List<Address> controllers = List.of();

    @Option(names = "--data-dir", required = true, paramLabel = "DIR", description = "This node's own folder.")
    private Path dataDir = Path.of("");

    @Option(
            names = "--name",
            paramLabel = "NAME",
            description = "The name that operators know it by (default: its address).")
    private @Nullable String name;

    @Option(
            names = "--listen",
            paramLabel = "HOST",
            description = "Where to listen (default: ${DEFAULT-VALUE}). Anything but loopback needs --certs.")
    private String listen = "127.0.0.1";

    @Option(names = "--advertise", paramLabel = "HOST", description = "Where others find it (default: as --listen).")
    private @Nullable String advertise;

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "For other nodes and Java clients (default: ${DEFAULT-VALUE}).")
    private int port = 7400;

    @Option(
            names = "--http-port",
            paramLabel = "PORT",
            description = "For metrics, health and the console (default: --port plus 1).")
    private @Nullable Integer httpPort;

    @Option(
            names = "--sql-port",
            paramLabel = "PORT",
            description = "For PostgreSQL clients, on a gateway (default: ${DEFAULT-VALUE}).")
    private int sqlPort = 5432;

    @Option(
            names = "--certs",
            paramLabel = "DIR",
            description = "The folder from 'minitable certs'. Turns on TLS and logins.")
    private @Nullable Path certificates;

    @Option(names = "--set", paramLabel = "NAME=VALUE", description = "A setting from docs/settings.md.")
    private Map<String, String> settings = new HashMap<>();

    public static void main(String[] arguments) {
        System.exit(Commands.of(new NodeCommand()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException, InterruptedException {
        System.setErr(new EscapingLog(System.err));
        HeapPages.prepareInBackground();
        Node node = start();
        if (roles.contains(RoleName.SAMPLE) || roles.contains(RoleName.GATEWAY)) {
            ThreadPriority.lowerCompiler();
        }
        Runtime.getRuntime().addShutdownHook(new Thread(() -> stop(node), "minitable-shutdown"));
        Thread.currentThread().join();
        return 0;
    }

    /** Left to itself, the JVM gives a signal's status, which supervisors such as systemd count as a failure. */
    private static void stop(Node node) {
        if (node.shutDown()) {
            Runtime.getRuntime().halt(0);
        }
    }

    private Node start() throws IOException {
        try {
            return Node.start(options());
        } catch (IOException | RuntimeException failure) {
            if (MinitableException.comesFromFullDisk(failure)) {
                throw SqlState.DISK_FULL.error(
                        "the disk of the folder " + dataDir + " is full",
                        "Free some space, but delete nothing in the folder. Then start the node again.");
            }
            throw failure;
        }
    }

    private NodeOptions options() throws IOException {
        InetAddress listenAddress = InetAddress.getByName(listen);
        if (!listenAddress.isLoopbackAddress() && certificates == null) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "refusing to listen on " + listen + " without credentials",
                    "Make certificates with 'minitable certs --dir DIR', and pass --certs DIR.");
        }
        if (listenAddress.isAnyLocalAddress() && advertise == null) {
            throw SqlState.CONFIGURATION_ERROR.error(
                    "other nodes cannot connect to " + listen, "Name this machine with --advertise HOST.");
        }
        Address address = Address.parse(Objects.requireNonNullElse(advertise, listen) + ":" + port);
        Map<String, String> all = new HashMap<>(settings);
        all.put("node.listen", listen);
        all.put("gateway.sql_port", Integer.toString(sqlPort));
        all.put(ProcessEnvironment.CERTIFICATES_SETTING, Objects.toString(certificates, ""));
        return new NodeOptions(
                Objects.requireNonNullElse(name, address.toString()),
                EnumSet.copyOf(roles),
                address,
                Objects.requireNonNullElse(httpPort, port + 1),
                controllers.stream().map(Address::toString).toList(),
                dataDir,
                new Settings(all));
    }
}
