package io.minitable.lab.writes;

import com.dynatrace.hash4j.hashing.Hashing;
import com.google.protobuf.ByteString;
import io.micrometer.core.instrument.composite.CompositeMeterRegistry;
import io.minitable.core.Build;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Settings;
import io.minitable.core.TableSchema;
import io.minitable.protocol.AttendResponse;
import io.minitable.protocol.DescribeTableResponse;
import io.minitable.protocol.GetResponse;
import io.minitable.protocol.LocateRequest;
import io.minitable.protocol.LocateResponse;
import io.minitable.protocol.Mutation;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.Redirect;
import io.minitable.protocol.RouteNews;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletRoute;
import io.minitable.protocol.TabletVersion;
import io.minitable.protocol.WriteRequest;
import io.minitable.protocol.WriteResponse;
import io.minitable.rpc.Messages;
import io.minitable.rpc.Rpc;
import io.minitable.rpc.methods.RoutingMethods;
import io.minitable.rpc.methods.TabletMethods;
import io.minitable.rpc.net.ProcessEnvironment;
import io.minitable.workload.crawl.Crawl;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * A process that looks to one client like the controllers and a great many tablet servers. Each server has a port, leads 20 tablets
 * in a team of seven, and answers a write at its next turn. It keeps no rows, only a {@link Tally}.
 *
 * <p>Its arguments are the first port, the number of servers, the seed and the certificates' folder. It answers each line of its
 * input with the tally, and ends with its input.
 */
final class StandIns {
    static final int TEAM_SERVERS = 7;

    private static final int TABLETS_A_SERVER = 20;
    private static final long TABLE_ID = 1;
    private static final Duration TURN = Duration.ofMillis(4);

    private final int firstPort;
    private final String certificates;
    private final List<TabletRoute> routes = new ArrayList<>();
    private final NavigableMap<Key, Integer> routeByStart = new TreeMap<>();
    private final Map<Integer, BitSet> appliedSequencesByPosition = new HashMap<>();
    private long checksum;
    private long redirects;
    private long repeats;
    private long questions;

    /**
     * @param checksum the sum of {@link #hash} over the mutations that were applied
     * @param repeats mutations that had been applied before
     * @param questions about who leads
     */
    record Tally(long checksum, long redirects, long repeats, long questions) {
        static Tally parse(String line) {
            String[] words = line.split(" ", -1);
            return new Tally(
                    Long.parseLong(words[0]),
                    Long.parseLong(words[1]),
                    Long.parseLong(words[2]),
                    Long.parseLong(words[3]));
        }

        String describeSince(Tally earlier) {
            return "%d redirects, %d repeats, %d questions"
                    .formatted(redirects - earlier.redirects, repeats - earlier.repeats, questions - earlier.questions);
        }
    }

    private StandIns(int firstPort, String certificates) {
        this.firstPort = firstPort;
        this.certificates = certificates;
    }

    public static void main(String[] arguments) {
        var standIns = new StandIns(Integer.parseInt(arguments[0]), arguments[3]);
        standIns.start(Integer.parseInt(arguments[1]), ClientCost.crawl(Long.parseLong(arguments[2])));
        while (IO.readln() != null) {
            IO.println(standIns.tally());
        }
    }

    static long hash(Mutation.Kind kind, ByteString key, ByteString value) {
        return Hashing.xxh3_64().hashBytesToLong(key.toByteArray()) * (2L * kind.getNumber() + 1) * (value.size() + 1);
    }

    private synchronized String tally() {
        return checksum + " " + redirects + " " + repeats + " " + questions;
    }

    private void start(int servers, Crawl crawl) {
        TreeSet<Key> starts = new TreeSet<>(List.of(Key.EMPTY));
        crawl.splitKeys(servers * TABLETS_A_SERVER).forEach(url -> starts.add(Key.of(url)));
        for (Key start : starts) {
            int tablet = routes.size();
            int team = tablet / (TABLETS_A_SERVER * TEAM_SERVERS);
            Key end = Optional.ofNullable(starts.higher(start)).orElse(Key.EMPTY);
            TabletRoute.Builder route = TabletRoute.newBuilder()
                    .setTableId(TABLE_ID)
                    .setTabletId(tablet + 1L)
                    .setEpoch(1)
                    .setKeys(Messages.of(new KeyRange(start, end)));
            for (int replica = 0; replica < 3; replica++) {
                int id = 1 + team * TEAM_SERVERS + (tablet + replica) % TEAM_SERVERS;
                route.addReplicas(NodeRef.newBuilder().setId(id).setAddress("127.0.0.1:" + (firstPort + id)));
            }
            routeByStart.put(start, tablet);
            routes.add(route.setLeaderId(route.getReplicas(0).getId()).build());
        }
        ProcessEnvironment controllers = newEnvironment();
        serveAsControllers(controllers.rpc());
        listen(controllers, firstPort);
        for (int seat = 0; seat < TEAM_SERVERS; seat++) {
            ProcessEnvironment environment = newEnvironment();
            new Seat(seat).serve(environment);
            for (int id = 1 + seat; id <= servers; id += TEAM_SERVERS) {
                listen(environment, firstPort + id);
            }
        }
    }

    private ProcessEnvironment newEnvironment() {
        return ProcessEnvironment.start(
                NodeRef.getDefaultInstance(),
                new Settings(Map.of(ProcessEnvironment.CERTIFICATES_SETTING, certificates)),
                new CompositeMeterRegistry(),
                (reason, cause) -> {
                    System.getLogger(StandIns.class.getName()).log(System.Logger.Level.ERROR, reason, cause);
                    Runtime.getRuntime().halt(1);
                });
    }

    private static void listen(ProcessEnvironment environment, int port) {
        environment.listen(new InetSocketAddress(InetAddress.ofLiteral("127.0.0.1"), port));
    }

    private void serveAsControllers(Rpc rpc) {
        TableSchema schema = TableSchema.of(
                List.of(
                        Column.of("url", ColumnType.TEXT),
                        Column.of("host", ColumnType.TEXT),
                        Column.of("lang", ColumnType.TEXT),
                        Column.of("mime", ColumnType.TEXT),
                        Column.of("status", ColumnType.SMALLINT),
                        Column.of("bytes", ColumnType.INTEGER),
                        Column.of("fetched_at", ColumnType.TIMESTAMPTZ),
                        Column.of("version", ColumnType.BIGINT),
                        Column.of("digest", ColumnType.BYTEA),
                        Column.of("title", ColumnType.TEXT)),
                "url");
        DescribeTableResponse description = DescribeTableResponse.newBuilder()
                .setClusterVersion(Build.NEWEST.number())
                .setTable(TableDescriptor.newBuilder()
                        .setId(TABLE_ID)
                        .setName("docs")
                        .setSchema(Messages.of(schema)))
                .build();
        rpc.serve(RoutingMethods.DESCRIBE_TABLE, _ -> CompletableFuture.completedFuture(description));
        rpc.serve(RoutingMethods.ATTEND, _ -> CompletableFuture.completedFuture(AttendResponse.getDefaultInstance()));
        rpc.serve(RoutingMethods.NEWS, _ -> CompletableFuture.completedFuture(RouteNews.getDefaultInstance()));
        rpc.serve(RoutingMethods.LOCATE, request -> CompletableFuture.completedFuture(locate(request)));
    }

    private LocateResponse locate(LocateRequest request) {
        int first = routeByStart.floorEntry(Key.from(request.getStartKey())).getValue();
        return LocateResponse.newBuilder()
                .addAllRoutes(routes.subList(first, Math.min(routes.size(), first + request.getMaxRoutes())))
                .build();
    }

    private synchronized void apply(WriteRequest request) {
        int sequence = Math.toIntExact(request.getSequence());
        for (Mutation mutation : request.getMutationsList()) {
            BitSet applied = appliedSequencesByPosition.computeIfAbsent(mutation.getPosition(), _ -> new BitSet());
            if (!applied.get(sequence)) {
                applied.set(sequence);
                checksum += hash(mutation.getKind(), mutation.getKey(), mutation.getValue());
            } else {
                repeats++;
            }
        }
    }

    private synchronized void countRedirect() {
        redirects++;
    }

    private synchronized void countQuestion() {
        questions++;
    }

    /** One server of each team, on one thread. A tablet's replicas have different seats, so the seat tells whether its leader was called. */
    private final class Seat {
        private final int number;
        private final List<Runnable> answers = new ArrayList<>();

        Seat(int number) {
            this.number = number;
        }

        void serve(ProcessEnvironment environment) {
            environment.loop().every(TURN, () -> {
                answers.forEach(Runnable::run);
                answers.clear();
            });
            environment.rpc().serve(TabletMethods.WRITE, request -> write(request, environment.wallClockMicros()));
            environment.rpc().serve(TabletMethods.GET, request -> {
                GetResponse.Builder response = GetResponse.newBuilder();
                redirect(request.getTabletId()).ifPresent(elsewhere -> {
                    countRedirect();
                    response.setRedirect(elsewhere);
                });
                return CompletableFuture.completedFuture(response.build());
            });
            environment.rpc().serve(TabletMethods.VERSION, request -> {
                countQuestion();
                TabletVersion.Builder response = TabletVersion.newBuilder();
                redirect(request.getTabletId()).ifPresent(response::setRedirect);
                return CompletableFuture.completedFuture(response.build());
            });
        }

        private CompletableFuture<WriteResponse> write(WriteRequest request, long nowMicros) {
            WriteResponse.Builder response = WriteResponse.newBuilder();
            Optional<Redirect> elsewhere = redirect(request.getTabletId());
            if (elsewhere.isPresent()) {
                countRedirect();
                response.setRedirect(elsewhere.get());
            } else {
                apply(request);
                response.addAllCommitTimestamps(Collections.nCopies(request.getMutationsCount(), nowMicros));
            }
            CompletableFuture<WriteResponse> answer = new CompletableFuture<>();
            answers.add(() -> answer.complete(response.build()));
            return answer;
        }

        private Optional<Redirect> redirect(long tabletId) {
            int tablet = Math.toIntExact(tabletId - 1);
            return tablet % TEAM_SERVERS == number
                    ? Optional.empty()
                    : Optional.of(
                            Redirect.newBuilder().addRoutes(routes.get(tablet)).build());
        }
    }
}
