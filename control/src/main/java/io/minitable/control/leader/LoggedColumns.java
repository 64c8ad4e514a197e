package io.minitable.control.leader;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toMap;

import io.minitable.core.SqlState;
import io.minitable.protocol.KeptTable;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletDescriptor;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** Up to which altered version the tablets of a kept table have logged its columns, by the replicas that were found. */
final class LoggedColumns {
    private final Collection<TabletDescriptor> tablets;
    private final Map<Long, Map<Long, Long>> versionsByTabletAndNode;

    LoggedColumns(Collection<TabletDescriptor> tablets, List<TabletCommands.Found> found) {
        this.tablets = tablets;
        this.versionsByTabletAndNode = found.stream()
                .collect(groupingBy(
                        each -> each.tablet().getTabletId(),
                        toMap(
                                each -> each.node().getId(),
                                each -> each.replica().getAlteredVersion())));
    }

    long onMostVoters() {
        return onMostVoters(_ -> 0);
    }

    /** A replica that lacks the drops may only have been down, so it decides nothing while those that may return could outvote it. */
    long decide(KeptTable kept, Predicate<NodeRef> mayReturn) {
        long drops = kept.getDropsVersion();
        if (tablets.stream()
                .flatMap(tablet -> versions(tablet).values().stream())
                .allMatch(version -> version >= drops)) {
            return drops;
        }
        if (onMostVoters() < drops && onMostVoters(voter -> mayReturn.test(voter) ? drops : 0) >= drops) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "too few servers of table " + kept.getTable().getId()
                            + " are up to tell whether a column was dropped",
                    "Start the others, with empty folders if their disks are lost.");
        }
        return onMostVoters();
    }

    private long onMostVoters(ToLongFunction<NodeRef> ifNotFound) {
        return tablets.stream()
                .mapToLong(tablet -> tablet.getVotersList().stream()
                        .mapToLong(voter -> versions(tablet).getOrDefault(voter.getId(), ifNotFound.applyAsLong(voter)))
                        .sorted()
                        .skip((tablet.getVotersCount() - 1) / 2)
                        .findFirst()
                        .orElse(0))
                .min()
                .orElse(0);
    }

    private Map<Long, Long> versions(TabletDescriptor tablet) {
        return versionsByTabletAndNode.getOrDefault(tablet.getTabletId(), Map.of());
    }
}
