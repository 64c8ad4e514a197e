package io.minitable.acceptance.control;

import io.minitable.acceptance.PortBlock;
import io.minitable.acceptance.Program;
import io.minitable.node.local.Layout;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/**
 * Real nodes whose links can be cut. All advertise one host name, which each resolves to a loopback address of its own. A proxy
 * listens there on every node's port, and so knows both ends of a connection.
 */
public final class CuttableCluster implements AutoCloseable {
    private static final String HOST = "peers.test";

    private final PortBlock ports = PortBlock.reserve();
    private final Layout layout = new Layout(ports.first(), 3, 2, Map.of());
    private final Path folder;
    private final List<Program> nodes = new ArrayList<>();
    private final List<ServerSocket> proxies = new ArrayList<>();
    private final Set<Link> cut = ConcurrentHashMap.newKeySet();

    private record Link(String from, String to) {}

    public CuttableCluster(Path folder) throws IOException {
        this.folder = folder;
    }

    public void start() throws IOException {
        String controllers = layout.controllerAddresses().stream()
                .map(address -> address.replace("127.0.0.1", HOST))
                .collect(Collectors.joining(","));
        for (Layout.Slot slot : layout.slots()) {
            String own = "127.0.1." + (nodes.size() + 1);
            for (Layout.Slot peer : layout.slots()) {
                ServerSocket proxy = new ServerSocket(peer.port(), 0, InetAddress.ofLiteral(own));
                proxies.add(proxy);
                Thread.startVirtualThread(() -> accept(proxy, slot.name(), peer));
            }
            Path hosts = Files.writeString(folder.resolve(slot.name() + ".hosts"), own + " " + HOST + "\n");
            String arguments = "node --name %s --data-dir %s --roles %s --port %d --advertise %s --join %s%s"
                    .formatted(
                            slot.name(),
                            slot.name(),
                            slot.role(),
                            slot.port(),
                            HOST,
                            controllers,
                            slot.sqlPort() == null ? "" : " --sql-port " + slot.sqlPort());
            nodes.add(Program.minitable(folder, List.of("-Djdk.net.hosts.file=" + hosts), arguments.split(" ")));
        }
    }

    private void accept(ServerSocket proxy, String caller, Layout.Slot peer) {
        try {
            while (true) {
                Socket incoming = proxy.accept();
                Thread.startVirtualThread(() -> join(incoming, caller, peer));
            }
        } catch (IOException _) {
            // The cluster has been closed.
        }
    }

    private void join(Socket incoming, String caller, Layout.Slot peer) {
        try (incoming;
                Socket outgoing = new Socket(InetAddress.getLoopbackAddress(), peer.port())) {
            Thread.startVirtualThread(() -> carry(outgoing, incoming, new Link(peer.name(), caller)));
            carry(incoming, outgoing, new Link(caller, peer.name()));
        } catch (IOException _) {
            // The peer is not up, which the caller learns from the closed connection.
        }
    }

    private void carry(Socket from, Socket to, Link link) {
        byte[] bytes = new byte[1 << 16];
        try (to) {
            to.setTcpNoDelay(true);
            for (int count; (count = from.getInputStream().read(bytes)) >= 0; ) {
                while (cut.contains(link)) {
                    Thread.sleep(Duration.ofMillis(20));
                }
                to.getOutputStream().write(bytes, 0, count);
            }
        } catch (IOException | InterruptedException _) {
            // One end has hung up.
        }
    }

    /** The nodes whose names start so. */
    public List<String> named(String prefix) {
        return layout.slots().stream()
                .map(Layout.Slot::name)
                .filter(name -> name.startsWith(prefix))
                .toList();
    }

    /** Holds back all bytes from the ones to the others. */
    public void cutOneWay(List<String> senders, List<String> receivers) {
        senders.forEach(
                from -> receivers.stream().filter(to -> !to.equals(from)).forEach(to -> cut.add(new Link(from, to))));
    }

    void heal() {
        cut.clear();
    }

    Connection connect() throws SQLException {
        return connect(0);
    }

    public Connection connect(int gateway) throws SQLException {
        return DriverManager.getConnection(
                "jdbc:postgresql://127.0.0.1:" + (layout.basePort() + gateway) + "/minitable", "minitable", "");
    }

    /** What {@code cluster status} prints, asked from outside the proxies. */
    String status() throws IOException, InterruptedException {
        Path hosts = Files.writeString(folder.resolve("operator.hosts"), "127.0.0.1 " + HOST + "\n");
        return Program.minitable(
                        folder,
                        List.of("-Djdk.net.hosts.file=" + hosts),
                        "cluster",
                        "status",
                        "--join",
                        String.join(",", layout.controllerAddresses()))
                .awaitExit(0);
    }

    @Override
    public void close() throws IOException {
        try (ports) {
            heal();
            nodes.forEach(Program::close);
            for (ServerSocket proxy : proxies) {
                proxy.close();
            }
        }
    }
}
