package io.minitable.lab.failures;

import io.minitable.core.Rate;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalCluster;
import io.minitable.node.local.LocalNode;
import io.minitable.workload.run.Target;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine.Option;

/** The faults of the benchmark. Each is measured until the nodes that it hit have had time to catch up. */
final class Strikes {
    private static final Duration PATIENCE = Duration.ofMinutes(10);
    private static final Duration FRESH = Duration.ofMillis(500);
    private static final Duration STALL = Duration.ofMillis(500);
    private static final int STALLS = 3;

    private final LocalCluster cluster;
    private final Target target;
    private final Machines machines;
    private final String tableName;
    private final Options options;
    private final PhaseTable table;
    private final AgeProbe probe;

    enum Fault {
        NONE,
        STALLS,
        STARVED,
        STUTTERING,
        SLOW_DISK,
        LOSSY_SERVER,
        ALL_STARVED,
        STARVED_TEAM,
        TABLET,
        CONTROLLER,
        SAMPLE,
        LOSSY_LINKS,
        HUNG_DISKS,
        RESTARTS,
        ZONE,
        BACKFILL,
        BOTH_REPLICAS,
        OVERLOAD
    }

    static final class Options {
        @Option(
                names = "--add-sample",
                paramLabel = "RATE",
                description = "Backfilled under load. Give it to --cover too.")
        Rate added = Rate.WHOLE;

        @Option(names = "--pause-seconds", description = "How long all the sample servers are paused.")
        int pauseSeconds = 30;

        @Option(names = "--zone-seconds", description = "How long a zone is lost.")
        int zoneSeconds = 600;

        @Option(names = "--burst-seconds", description = "How long writers offer three times the capacity.")
        int burstSeconds = 40;

        @Option(names = "--phase-seconds", description = "The length of the other phases.")
        int phaseSeconds = 10;

        @Option(
                names = "--spare-core",
                description = "Where a tablet server is starved. Nothing else should run there.")
        int spareCore;

        @Option(names = "--starving-loops", description = "Busy loops on the core of a team's starved machine.")
        int starvingLoops = 6;

        @Option(names = "--teammate-loops", description = "Those on each of its teammates' cores.")
        int teammateLoops = 3;
    }

    Strikes(LocalCluster cluster, String tableName, Options options, PhaseTable table, AgeProbe probe) {
        this.cluster = cluster;
        this.target = Target.of(cluster);
        this.machines = new Machines(cluster);
        this.tableName = tableName;
        this.options = options;
        this.table = table;
        this.probe = probe;
    }

    void measure(Fault fault) throws IOException, SQLException, InterruptedException {
        switch (fault) {
            case NONE -> measureCalm();
            case STALLS -> stallTabletServers();
            case STARVED -> makeLate("is starved", node -> Machines.starving(node, options.spareCore, this::rest));
            case STUTTERING ->
                makeLate(
                        "stutters",
                        node -> Machines.stuttering(node, Duration.ofMillis(40), Duration.ofMillis(3), this::rest));
            case SLOW_DISK ->
                makeLate(
                        "syncs in 90 ms",
                        node -> machines.delayingSyncs(List.of(node), Duration.ofMillis(90), this::rest));
            case LOSSY_SERVER -> makeLate("loses 10%", node -> Machines.losingPackets(node, 10, this::rest));
            case ALL_STARVED -> measureWithElections("all are starved", () -> Machines.starvingAll(this::rest));
            case STARVED_TEAM -> starveATeam();
            case TABLET -> pauseKillAndSlow(RoleName.TABLET);
            case CONTROLLER -> pauseKillAndSlow(RoleName.CONTROLLER);
            case SAMPLE -> pauseKillAndSlow(RoleName.SAMPLE);
            case LOSSY_LINKS -> strikeEachRole(" loses packets", node -> Machines.losingPackets(node, 30, this::rest));
            case HUNG_DISKS ->
                strikeEachRole(" has a hung disk", node -> machines.delayingSyncs(List.of(node), PATIENCE, this::rest));
            case RESTARTS -> restartInTurn();
            case ZONE -> loseAZone();
            case BACKFILL -> backfill();
            case BOTH_REPLICAS -> pauseAllReplicas();
            case OVERLOAD -> overload();
        }
    }

    private void measureCalm() throws IOException, SQLException, InterruptedException {
        measureWithStages("no fault", this::rest);
    }

    private void measureWithStages(String phase, PhaseTable.Step step)
            throws IOException, SQLException, InterruptedException {
        Stages stages = new Stages(cluster);
        table.measure(phase, step);
        stages.print();
    }

    private void stallTabletServers() throws IOException, SQLException, InterruptedException {
        for (int i = 0; i < STALLS; i++) {
            LocalNode node = busiest(RoleName.TABLET);
            table.measure("tablet stalls for 500 ms", () -> {
                Machines.pause(List.of(node), STALL);
                rest();
            });
        }
    }

    /** One tablet server goes on working, and so is never silent for long. */
    private void makeLate(String how, Strike strike) throws IOException, SQLException, InterruptedException {
        LocalNode node = busiest(RoleName.TABLET);
        measureWithElections("tablet " + how, () -> strike.hit(node));
    }

    private void measureWithElections(String phase, PhaseTable.Step step)
            throws IOException, SQLException, InterruptedException {
        double before = Stages.events(cluster.nodes(), "elected");
        table.measure(phase, step);
        double elections = Stages.events(cluster.nodes(), "elected") - before;
        table.measure("  after %.0f elections".formatted(elections), this::rest);
    }

    /**
     * Each zone's tablet servers share one core, as if it were their machine. One is starved, and then the two others lack the CPU for its
     * leaders. At last one of those is paused, so that every majority needs the starved one.
     */
    private void starveATeam() throws IOException, SQLException, InterruptedException {
        try (ZoneCores zones = new ZoneCores(cluster, options.spareCore)) {
            rest();
            measureCalm();
            Machines.beside(zones.busyLoops(options.starvingLoops, 0), () -> {
                measureWithStages("a machine is starved", this::rest);
                Machines.beside(zones.busyLoops(options.teammateLoops, 1, 2), () -> {
                    measureWithStages("  its teammates lack CPU", this::rest);
                    measureWithStages("    it lasts", this::rest);
                });
                measureWithStages("  they have it again", this::rest);
                Machines.pausing(zones.servers(1), () -> {
                    table.measure("  a zone is paused", this::rest);
                    table.measure("    it lasts", this::rest);
                });
                measureWithStages("  the zone wakes", this::rest);
            });
            measureWithStages("  all have their cores", this::rest);
        }
    }

    private void pauseKillAndSlow(RoleName role) throws IOException, SQLException, InterruptedException {
        Duration phase = Duration.ofSeconds(options.phaseSeconds);
        LocalNode paused = busiest(role);
        table.measure(role + " paused", () -> Machines.pause(List.of(paused), phase));
        table.measure("  it wakes", this::rest);
        LocalNode killed = busiest(role);
        table.measure(role + " killed", () -> {
            killed.signal("KILL");
            rest();
        });
        measureStart();
        LocalNode slow = busiest(role);
        table.measure(
                role + " slow",
                () -> Machines.stuttering(slow, Duration.ofMillis(200), Duration.ofMillis(50), this::rest));
        table.measure("  it recovers", this::rest);
    }

    private interface Strike {
        void hit(LocalNode node) throws IOException, SQLException, InterruptedException;
    }

    private void strikeEachRole(String what, Strike strike) throws IOException, SQLException, InterruptedException {
        for (RoleName role : List.of(RoleName.TABLET, RoleName.CONTROLLER, RoleName.SAMPLE)) {
            LocalNode node = busiest(role);
            table.measure(role + what, () -> strike.hit(node));
            table.measure("  it recovers", this::rest);
        }
    }

    /** As the manual says: SIGTERM, a start, and the next node once this one is healthy. */
    private void restartInTurn() throws IOException, SQLException, InterruptedException {
        for (RoleName role : List.of(RoleName.TABLET, RoleName.CONTROLLER, RoleName.SAMPLE, RoleName.GATEWAY)) {
            table.measure("each " + role + " restarts", () -> {
                for (LocalNode node : cluster.nodes(role)) {
                    Machines.stop(node);
                    cluster.start();
                }
            });
        }
        table.measure("  afterwards", this::rest);
    }

    /** The zone is that of the controllers' leader. Its gateway stays, since analysts would have to be sent to another. */
    private void loseAZone() throws IOException, SQLException, InterruptedException {
        String zone = busiest(RoleName.CONTROLLER)
                .zone()
                .orElseThrow(() -> new SQLException("start the cluster with --zones 3 to lose one"));
        double before = Stages.events(cluster.nodes(), "members_changed");
        List<LocalNode> lost = cluster.nodes().stream()
                .filter(node -> node.slot().role() != RoleName.GATEWAY
                        && node.zone().orElseThrow().equals(zone))
                .toList();
        double byTheLost = Stages.events(lost, "members_changed");
        table.measure("a zone is lost", () -> {
            lost.forEach(node -> node.process().ifPresent(ProcessHandle::destroyForcibly));
            Thread.sleep(Duration.ofSeconds(options.zoneSeconds));
        });
        System.out.printf(
                "  changes of members: %.0f%n", Stages.events(cluster.nodes(), "members_changed") + byTheLost - before);
        measureStart();
    }

    private void backfill() throws IOException, SQLException, InterruptedException {
        table.measure("backfill of " + options.added, () -> {
            try (Connection connection = target.connect(PATIENCE);
                    Statement sql = connection.createStatement()) {
                sql.execute(
                        "CALL minitable.create_sample('%s', '%s', wait => true)".formatted(tableName, options.added));
            }
        });
        table.measure("no fault, with " + options.added, this::rest);
    }

    private void pauseAllReplicas() throws IOException, SQLException, InterruptedException {
        table.measure(
                "all replicas paused",
                () -> Machines.pause(cluster.nodes(RoleName.SAMPLE), Duration.ofSeconds(options.pauseSeconds)));
        table.measure("  until fresh again", () -> probe.awaitAgeUnder(FRESH, PATIENCE));
        table.measure("  afterwards", this::rest);
    }

    private void overload() throws IOException, SQLException, InterruptedException {
        try (Burst burst = new Burst(target, tableName + "_burst")) {
            table.measure(
                    "slow syncs and overload",
                    () -> machines.delayingSyncs(
                            cluster.nodes(RoleName.TABLET), Burst.SYNC_TIME, () -> burst.run(options.burstSeconds)));
            burst.verify();
        }
    }

    private void measureStart() throws IOException, SQLException, InterruptedException {
        table.measure("  it starts again", () -> {
            cluster.start();
            rest();
        });
    }

    /** The node of the role that leads the most. */
    private LocalNode busiest(RoleName role) throws SQLException {
        try (Connection connection = target.connect(PATIENCE);
                Statement sql = connection.createStatement();
                ResultSet names = sql.executeQuery(
                        "SELECT name FROM minitable.nodes ORDER BY leads_controllers DESC, leaders DESC")) {
            while (names.next()) {
                for (LocalNode node : cluster.nodes(role)) {
                    if (node.name().equals(names.getString(1))) {
                        return node;
                    }
                }
            }
        }
        throw new SQLException("the controllers list no " + role);
    }

    private void rest() throws InterruptedException {
        Thread.sleep(Duration.ofSeconds(options.phaseSeconds));
    }
}
