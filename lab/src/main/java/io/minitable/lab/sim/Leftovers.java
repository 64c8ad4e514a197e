package io.minitable.lab.sim;

import io.minitable.protocol.KeptData;
import io.minitable.protocol.NodeRole;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** What commits have left in a cluster that is healed and idle: parts, locks, and outcomes that some part is yet to hear. */
record Leftovers(SimulatedCluster cluster) {
    /** The controllers keep an outcome until its deadline. */
    private static final Duration PATIENCE = Duration.ofMinutes(1);

    void requireNone() {
        discardForgottenTables();
        if (!cluster.holdsWithin(PATIENCE, () -> list().isEmpty())) {
            throw new AssertionError("commits have left something behind: " + list());
        }
    }

    /** The parts of a table that is out of service may yet ask, so their outcomes are kept until the operator has given it up. */
    private void discardForgottenTables() {
        for (KeptData kept : cluster.world().await(cluster.control().listKeptData())) {
            if (cluster.catalog().keptTable(kept.getTableId()).isPresent()) {
                var _ = cluster.world().await(cluster.control().discardTable(kept.getTableId()));
            }
        }
    }

    private List<String> list() {
        List<String> left = new ArrayList<>();
        for (SimulatedNode node : cluster.nodes(NodeRole.TABLET)) {
            for (String what : List.of("parts", "locked.keys", "untold.outcomes")) {
                if (node.process()
                                .meters()
                                .get("minitable.tablet.commit." + what)
                                .gauge()
                                .value()
                        > 0) {
                    left.add(what + " on " + node.name());
                }
            }
        }
        if (cluster.catalog().state().getCommitsCount() > 0) {
            left.add("outcomes in the catalog");
        }
        return left;
    }
}
