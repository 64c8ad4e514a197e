package io.minitable.acceptance.promises;

import io.minitable.acceptance.TestCluster;
import io.minitable.node.RoleName;
import io.minitable.node.local.LocalNode;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Random;

/** Changes the ledger's layout, samples and columns, whatever else is going on. A command may be refused. */
final class Operator implements Crowd.Member {
    /** Cancelling ends the wait and not the change, so the next command overlaps it. */
    private static final int WAIT_SECONDS = 3;

    private final TestCluster cluster;
    private final Evidence evidence;
    private final Random random;
    private volatile String beingDrained = "";

    private interface Action {
        void run(Connection connection, Statement statement) throws SQLException;
    }

    /**
     * Repeats an undrain until it has taken effect, or no server would be left to move a tablet to. A fault can fail the
     * undrain, or hold up a cancelled drain until after it. It has its own thread, so that the other commands go on.
     */
    final class Undrainer implements Crowd.Member {
        private int steps;

        @Override
        public boolean step() {
            return attempt(steps++ % 2, this::undrain);
        }

        private void undrain(Connection connection, Statement statement) throws SQLException {
            for (List<String> row : TestCluster.query(
                    connection, "SELECT name FROM minitable.nodes WHERE state IN ('draining', 'drained')")) {
                String node = "'" + row.getFirst() + "'";
                if (!node.equals(beingDrained)) {
                    call(statement, "undrain_node", node);
                    evidence.count("undrains repeated");
                }
            }
        }

        @Override
        public void close() {}
    }

    Operator(TestCluster cluster, Evidence evidence, Random random) {
        this.cluster = cluster;
        this.evidence = evidence;
        this.random = random;
    }

    @Override
    public boolean step() {
        return attempt(random.nextInt(2), this::act);
    }

    private boolean attempt(int gateway, Action action) {
        try (Connection connection = cluster.connect(gateway, "minitable");
                Statement statement = connection.createStatement()) {
            statement.setQueryTimeout(WAIT_SECONDS);
            action.run(connection, statement);
            return true;
        } catch (SQLException error) {
            evidence.count("errors, " + error.getSQLState() + ", Operator");
            evidence.require(!error.getSQLState().startsWith("XX"), "Operator got " + error.getMessage());
            return false;
        }
    }

    private void act(Connection connection, Statement statement) throws SQLException {
        switch (random.nextInt(13)) {
            case 0 -> call(statement, "split_tablet", "'ledger', '" + Ledger.anyKey(random) + "'");
            case 1, 2 -> moveTablet(connection, statement);
            case 3 ->
                call(
                        statement,
                        "split_shard",
                        "'ledger', '" + Ledger.anyKey(random).substring(0, 1) + "'");
            case 4, 5 -> call(statement, "create_sample", "'ledger', '" + (random.nextBoolean() ? 70 : 100) + "%'");
            case 6 -> call(statement, "drop_sample", "'ledger', '" + (random.nextBoolean() ? 70 : 100) + "%'");
            case 7 -> drain(statement, anyNode(random.nextBoolean() ? RoleName.TABLET : RoleName.SAMPLE));
            case 8 -> {
                statement.execute("ALTER TABLE ledger ADD COLUMN c" + evidence.newTag() + " integer DEFAULT 7");
                evidence.count("commands, ADD COLUMN");
            }
            case 9, 10 -> call(statement, "merge_tablet", "'ledger', '" + Ledger.anyKey(random) + "'");
            case 11 -> call(statement, "merge_shard", "'ledger', '" + Ledger.anyKey(random) + "'");
            default -> audit(connection);
        }
    }

    private String anyNode(RoleName role) {
        List<LocalNode> nodes = cluster.nodes(role);
        return "'" + nodes.get(random.nextInt(nodes.size())).name() + "'";
    }

    private void moveTablet(Connection connection, Statement statement) throws SQLException {
        List<List<String>> tablets = TestCluster.query(
                connection, "SELECT tablet_id, leader, replicas FROM minitable.tablets WHERE table_name = 'ledger'");
        List<String> tablet = tablets.get(random.nextInt(tablets.size()));
        for (LocalNode node : cluster.nodes(RoleName.TABLET)) {
            if (!tablet.get(2).contains(node.name())) {
                call(statement, "move_tablet", "%s, '%s', '%s'".formatted(tablet.get(0), tablet.get(1), node.name()));
                return;
            }
        }
    }

    private void drain(Statement statement, String node) throws SQLException {
        beingDrained = node;
        try {
            call(statement, "drain_node", node);
        } finally {
            beingDrained = "";
            call(statement, "undrain_node", node);
        }
    }

    private void audit(Connection connection) throws SQLException {
        for (List<String> row :
                TestCluster.query(connection, "SELECT rate, mismatches FROM minitable.audit('ledger')")) {
            evidence.require(row.get(1).equals("0"), "an audit found " + row);
        }
        evidence.count("commands, audit");
    }

    private void call(Statement statement, String procedure, String arguments) throws SQLException {
        statement.execute("CALL minitable.%s(%s)".formatted(procedure, arguments));
        evidence.count("commands, " + procedure);
    }

    @Override
    public void close() {}
}
