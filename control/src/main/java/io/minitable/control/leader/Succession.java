package io.minitable.control.leader;

import io.minitable.control.state.TableTablets;
import io.minitable.control.state.TabletDirectory;
import io.minitable.core.Key;
import io.minitable.protocol.CheckLeadersRequest;
import io.minitable.protocol.CheckLeadersResponse;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.rpc.Messages;
import java.util.stream.Stream;

/** Tells a tablet's leader from one that old copies of disks have elected, after its keys went on to other servers. */
record Succession(TabletDirectory directory, NodeTracker nodes, TabletTracker tablets) {
    CheckLeadersResponse check(CheckLeadersRequest request) {
        return CheckLeadersResponse.newBuilder()
                .addAllSupersededTabletIds(request.getTabletsList().stream()
                        .filter(led -> successors(led).anyMatch(this::mayLiveOn))
                        .map(TabletDescriptor::getTabletId)
                        .toList())
                .build();
    }

    /** The directory's records of these keys that a leader with this descriptor has not been through. */
    private Stream<TabletDescriptor> successors(TabletDescriptor led) {
        return directory.table(led.getTableId()).stream()
                .flatMap(table -> Stream.concat(
                                Stream.of(table.tabletAt(TableTablets.startOf(led))
                                                .getTablet())
                                        .filter(owner -> outranks(owner, led)),
                                table.coveredBy(led).stream().filter(child -> !TableTablets.hasAbsorbed(led, child)))
                        .filter(later -> !table.hasAbandoned(later.getTabletId())));
    }

    private static boolean outranks(TabletDescriptor owner, TabletDescriptor led) {
        Key start = TableTablets.startOf(led);
        boolean hasTakenItsPlace = owner.getTabletId() != led.getTabletId()
                && TableTablets.startOf(owner).equals(start)
                && !TableTablets.hasAbsorbed(led, owner);
        return hasTakenItsPlace
                || (owner.getVersion() > led.getVersion()
                        && Messages.range(owner.getKeys()).contains(start));
    }

    /** If all its voters have said that they lack it, it has gone back in time, and the old copies are all that is left. */
    private boolean mayLiveOn(TabletDescriptor later) {
        return NodeTracker.ids(later.getVotersList()).stream()
                .anyMatch(voterId -> !nodes.isUp(voterId)
                        || !tablets.hasReported(voterId)
                        || tablets.replica(voterId, later.getTabletId())
                                .filter(replica -> replica.getVersion() >= later.getVersion())
                                .isPresent());
    }
}
