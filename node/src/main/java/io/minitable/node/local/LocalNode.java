package io.minitable.node.local;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import io.minitable.core.Locality;
import io.minitable.node.HttpPort;
import io.minitable.node.NodeCommand;
import io.minitable.node.Ports;
import io.minitable.node.RoleName;
import io.minitable.rpc.net.Credentials;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** One node of a local cluster: its files, and its process if it has one. */
public final class LocalNode {
    /** More options for the JVMs of the nodes, separated by spaces. They come last, so they win. */
    public static final String JAVA_OPTIONS_VARIABLE = "MINITABLE_JAVA_OPTIONS";

    private static final long LEAST_QUERY_HEAP_BYTES = 2L << 30;

    static final String LOGS_DIR = "logs";

    private static final String TABLET_REPLICAS = "controller.tablet_replicas";
    private static final Duration EXIT_TIMEOUT = Duration.ofMinutes(3);
    private static final Duration PORTS_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration HTTP_TIMEOUT = Duration.ofSeconds(5);
    private static final LoadingCache<Optional<Path>, HttpClient> HTTP_CLIENTS =
            CacheBuilder.newBuilder().maximumSize(4).build(CacheLoader.from(LocalNode::newHttpClient));

    // A machine runs many of these JVMs, so none may size its helper threads as if it were alone.
    private static final List<String> SHARING_OPTIONS =
            List.of("-XX:ParallelGCThreads=4", "-XX:CICompilerCount=3", "-XX:-UsePerfData", "-Xms32m");

    private final Path clusterDir;
    private final Layout layout;
    private final Layout.Slot slot;

    LocalNode(Path clusterDir, Layout layout, Layout.Slot slot) {
        this.clusterDir = clusterDir;
        this.layout = layout;
        this.slot = slot;
    }

    public Layout.Slot slot() {
        return slot;
    }

    public String name() {
        return slot.name();
    }

    public Path dataDir() {
        return clusterDir.resolve(slot.name());
    }

    public Path logFile() {
        return clusterDir.resolve(LOGS_DIR).resolve(slot.name() + ".log");
    }

    private Path runDir() {
        return clusterDir.resolve("run").resolve(slot.name());
    }

    /** The node's process, if it is running. A process id that has passed to another program does not count. */
    public Optional<ProcessHandle> process() {
        return lastLaunched().filter(process -> hasArgument(process, dataDir().toString()));
    }

    private Optional<ProcessHandle> lastLaunched() {
        try {
            Path pidFile = runDir().resolve("pid");
            return !Files.exists(pidFile)
                    ? Optional.empty()
                    : ProcessHandle.of(Long.parseLong(Files.readString(pidFile)));
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    /** Starts the process and gives it, unless it is running. It does not wait for it to serve. */
    public Optional<Process> launch() throws IOException {
        return launch(System.getProperty("java.class.path"));
    }

    /** The same with the build of Minitable that is on this class path. */
    public Optional<Process> launch(String classPath) throws IOException {
        return launch(classPath, List.of());
    }

    /** The same with more options for the JVM, which win over all others. */
    public Optional<Process> launch(String classPath, List<String> javaOptions) throws IOException {
        if (process().isPresent()) {
            return Optional.empty();
        }
        if (Files.exists(runDir().resolve("pid"))) {
            // A killed process loses its arguments at once, but keeps its ports while any thread waits for the disk.
            boolean isEnding = lastLaunched()
                    .filter(last -> last.info().arguments().isEmpty())
                    .isPresent();
            LocalCluster.await(
                    isEnding ? EXIT_TIMEOUT : PORTS_TIMEOUT,
                    () -> slot.listensOn().stream().allMatch(Ports::isFree));
        }
        // It is the JVM's temporary folder too, where a killed process leaves the native libraries that it unpacked.
        if (Files.exists(runDir())) {
            MoreFiles.deleteRecursively(runDir(), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        Files.createDirectories(runDir());
        MoreFiles.createParentDirectories(logFile());
        ProcessBuilder builder = new ProcessBuilder(commandLine(javaOptions))
                .directory(runDir().toFile())
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile().toFile()));
        builder.environment().put("CLASSPATH", absolute(classPath));
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "4");
        Process process = builder.start();
        process.getOutputStream().close();
        // Another command may read it at any moment, so it appears whole.
        Files.move(
                Files.writeString(runDir().resolve("pid.draft"), Long.toString(process.pid())),
                runDir().resolve("pid"));
        // A new process has no arguments for a moment, and would be launched again.
        LocalCluster.await(PORTS_TIMEOUT, () -> !process.isAlive() || process().isPresent());
        return Optional.of(process);
    }

    private static String absolute(String classPath) {
        return Arrays.stream(classPath.split(File.pathSeparator))
                .map(entry -> Path.of(entry).toAbsolutePath().toString())
                .collect(Collectors.joining(File.pathSeparator));
    }

    private static boolean runsQueries(Layout.Slot slot) {
        return slot.role() == RoleName.SAMPLE || slot.role() == RoleName.GATEWAY;
    }

    /** Kept results live in these heaps. They share twice this JVM's own limit, which by default makes half of the machine. */
    private long queryHeapBytes() {
        long sharers = layout.slots().stream().filter(LocalNode::runsQueries).count();
        return Math.max(LEAST_QUERY_HEAP_BYTES, 2 * Runtime.getRuntime().maxMemory() / sharers);
    }

    /** Those of a file that {@code bin/minitable} passes to the JVM too. */
    private static List<String> jvmOptions(String name) {
        try {
            return Resources.readLines(Resources.getResource(NodeCommand.class, "jvm/" + name + ".options"), UTF_8)
                    .stream()
                    .filter(line -> line.startsWith("-"))
                    .toList();
        } catch (IOException unreadable) {
            throw new UncheckedIOException(unreadable);
        }
    }

    /** Those in {@link #JAVA_OPTIONS_VARIABLE}. */
    public static List<String> javaOptionsOfEnvironment() {
        return Arrays.stream(
                        System.getenv().getOrDefault(JAVA_OPTIONS_VARIABLE, "").split(" "))
                .filter(option -> !option.isEmpty())
                .toList();
    }

    private List<String> commandLine(List<String> javaOptions) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(jvmOptions("all"));
        command.addAll(jvmOptions("node"));
        command.addAll(SHARING_OPTIONS);
        if (runsQueries(slot)) {
            command.addAll(jvmOptions("queries"));
            command.add("-Xmx" + (queryHeapBytes() >> 20) + "m");
        } else {
            command.add("-Xmx512m");
        }
        if (slot.role() == RoleName.TABLET) {
            command.addAll(jvmOptions("tablet"));
        }
        command.add("-Djava.io.tmpdir=" + runDir());
        command.addAll(javaOptionsOfEnvironment());
        command.addAll(javaOptions);
        command.addAll(List.of(
                NodeCommand.class.getName(),
                "--name",
                slot.name(),
                "--data-dir",
                dataDir().toString()));
        command.addAll(List.of("--roles", slot.role().toString(), "--port", Integer.toString(slot.port())));
        command.addAll(List.of("--join", String.join(",", layout.controllerAddresses())));
        if (slot.sqlPort() != null) {
            command.addAll(List.of("--sql-port", slot.sqlPort().toString()));
        }
        layout.certificates().ifPresent(folder -> command.addAll(List.of("--certs", folder.toString())));
        Map<String, String> settings = new HashMap<>(layout.settings());
        if (layout.tabletServers() < 3) {
            settings.putIfAbsent(TABLET_REPLICAS, "1");
        }
        zone().ifPresent(zone -> settings.put(Locality.ZONE_SETTING, zone));
        settings.forEach((name, value) -> command.addAll(List.of("--set", name + "=" + value)));
        return command;
    }

    /** The zone that it is started in. */
    public Optional<String> zone() {
        return layout.zoneOf(slot);
    }

    /** Whether it still runs with the one replica for each tablet that a smaller layout gave it. */
    boolean isOutgrown() {
        String oneReplica = TABLET_REPLICAS + "=1";
        return !commandLine(List.of()).contains(oneReplica)
                && process().filter(process -> hasArgument(process, oneReplica)).isPresent();
    }

    private static boolean hasArgument(ProcessHandle process, String argument) {
        return process.info()
                .arguments()
                .filter(arguments -> Arrays.asList(arguments).contains(argument))
                .isPresent();
    }

    /** Sends the running process a signal, such as {@code STOP}, which Java has no call for. */
    public void signal(String name) {
        try {
            new ProcessBuilder(
                            "sh",
                            "-c",
                            "kill -s \"$0\" \"$1\"",
                            name,
                            Long.toString(process().orElseThrow().pid()))
                    .start()
                    .onExit()
                    .join();
        } catch (IOException failed) {
            throw new UncheckedIOException(failed);
        }
    }

    public boolean isHealthy() {
        return get("/health")
                .filter(LocalNode::isOk)
                .flatMap(response -> response.headers().firstValue(HttpPort.PROCESS_HEADER))
                .flatMap(pid -> process().filter(own -> pid.equals(Long.toString(own.pid()))))
                .isPresent();
    }

    /** The body of a page on the node's HTTP port, if it answers with 200. */
    public Optional<String> fetch(String path) {
        return get(path).filter(LocalNode::isOk).map(HttpResponse::body);
    }

    /** What a check such as {@code /health} says, whether it passes or not. It is empty if the node does not answer. */
    public String check(String path) {
        return get(path).map(HttpResponse::body).orElse("");
    }

    private static boolean isOk(HttpResponse<String> response) {
        return response.statusCode() == HttpURLConnection.HTTP_OK;
    }

    URI url(String path) {
        String scheme = layout.certificates().isPresent() ? "https" : "http";
        return URI.create(scheme + "://127.0.0.1:" + slot.httpPort() + path);
    }

    private Optional<HttpResponse<String>> get(String path) {
        HttpRequest request =
                HttpRequest.newBuilder(url(path)).timeout(HTTP_TIMEOUT).build();
        return HTTP_CLIENTS
                .getUnchecked(layout.certificates())
                .sendAsync(request, HttpResponse.BodyHandlers.ofString())
                .thenApply(Optional::of)
                .exceptionally(_ -> Optional.empty())
                .join();
    }

    private static HttpClient newHttpClient(Optional<Path> certificates) {
        HttpClient.Builder builder =
                HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
        certificates.ifPresent(folder -> builder.sslContext(new Credentials(folder).forHttpsClient()));
        return builder.build();
    }
}
