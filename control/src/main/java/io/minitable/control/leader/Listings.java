package io.minitable.control.leader;

import com.google.common.collect.Streams;
import io.minitable.control.agent.NodeMemory;
import io.minitable.control.placement.Server;
import io.minitable.control.state.NodeRegistry;
import io.minitable.control.state.TableTablets;
import io.minitable.control.state.TabletDirectory.Place;
import io.minitable.core.Key;
import io.minitable.protocol.ListNodesResponse;
import io.minitable.protocol.ListTabletsRequest;
import io.minitable.protocol.ListTabletsResponse;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.protocol.TabletEntry;
import io.minitable.protocol.TabletListing;
import io.minitable.protocol.TabletReplicaReport;
import io.minitable.protocol.TabletReport;
import io.minitable.protocol.TabletRoute;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Describes tablets and nodes for people. */
final class Listings {
    private static final int TABLETS_PER_PAGE = 4 * Survey.TABLETS_PER_TASK;

    /** With more, a page would outlast its caller's patience. */
    private static final int MAX_PAGES_AT_ONCE = 32;

    private static final String READY = "ready";

    private final Term term;
    private final Survey survey;
    private final Totals totals;
    private final ZoneRisks risks;
    private final NodeTracker nodes;
    private final TabletTracker tablets;

    Listings(Term term, Survey survey, Totals totals, ZoneRisks risks, NodeTracker nodes, TabletTracker tablets) {
        this.term = term;
        this.survey = survey;
        this.totals = totals;
        this.risks = risks;
        this.nodes = nodes;
        this.tablets = tablets;
    }

    /** Of the tablets that the function picks from a table in service. */
    List<TabletRoute> routes(long tableId, Function<TableTablets, List<TabletEntry>> pick) {
        return term.directory().table(tableId).stream()
                .filter(table -> !table.isRetired())
                .flatMap(table -> pick.apply(table).stream().map(entry -> tablets.route(table, entry.getTablet())))
                .toList();
    }

    /** One page. */
    CompletableFuture<ListTabletsResponse> tablets(ListTabletsRequest request) {
        if (survey.walksUnderWay() >= MAX_PAGES_AT_ONCE) {
            throw term.tryAgain();
        }
        ListTabletsResponse.Builder listing = ListTabletsResponse.newBuilder();
        ListTabletsRequest.Builder next = request.toBuilder();
        Place from = new Place(request.getTableId(), Key.from(request.getStartKey()));
        return survey.tablets(from, TABLETS_PER_PAGE, (table, entry) -> {
                    TabletDescriptor tablet = entry.getTablet();
                    TabletDescriptor lastWithSurvivor = term.directory()
                            .tablet(next.getLastWithSurvivorId())
                            .map(TabletEntry::getTablet)
                            .filter(last -> last.getTableId() == table.id() && !hasSurvivor(tablet))
                            .orElse(tablet);
                    next.setLastWithSurvivorId(lastWithSurvivor.getTabletId());
                    if (!tablet.getSealed()) {
                        listing.addTablets(describe(table, entry, lastWithSurvivor));
                    }
                })
                .thenApply(rest -> {
                    rest.ifPresent(place -> listing.setNext(next.setTableId(place.tableId())
                            .setStartKey(place.start().toByteString())));
                    return listing.build();
                });
    }

    private TabletListing describe(TableTablets table, TabletEntry entry, TabletDescriptor lastWithSurvivor) {
        TabletDescriptor tablet = entry.getTablet();
        TabletReport report = tablets.status(tablet.getTabletId()).report();
        String state = state(table, entry);
        TabletListing.Builder listing = TabletListing.newBuilder()
                .setTableName(table.name())
                .setRoute(tablets.route(table, tablet))
                .setBytes(report.getBytes())
                .setWritesPerSecond(report.getWritesPerSecond())
                .setReadsPerSecond(report.getReadsPerSecond())
                .setPinned(table.isPinned(TableTablets.startOf(tablet)))
                .setState(state);
        // One that is ready has no trouble and needs no remedy, and finding that out again would be most of the work.
        Stream<String> details = state.equals(READY)
                ? risks.describe(tablet).stream()
                : Streams.concat(
                        troubles(table, tablet).stream(),
                        risks.describe(tablet).stream(),
                        remedy(table, entry, lastWithSurvivor).stream());
        return listing.setDetail(details.collect(Collectors.joining("; "))).build();
    }

    String state(TableTablets table, TabletEntry entry) {
        TabletDescriptor tablet = entry.getTablet();
        if (table.isRetired()) {
            return "sealing";
        } else if (!entry.getStarted()) {
            return "starting";
        } else if (tablets.leader(tablet).isEmpty()) {
            return "unavailable";
        } else if (tablet.getFrozen()) {
            return "merging";
        } else if (tablets.status(tablet.getTabletId()).move != null
                || TabletChanges.isHalfMoved(tablet, term.settings())) {
            return "moving";
        }
        boolean whole = tablet.getVotersCount() >= term.settings().tabletReplicas()
                && troubles(table, tablet).isEmpty();
        return whole ? READY : "degraded";
    }

    /** A full disk is shown to people, but must not hold up the moves that would relieve it. */
    private List<String> troubles(TableTablets table, TabletDescriptor tablet) {
        Stream<String> full = tablet.getVotersList().stream()
                .filter(voter -> nodes.isUp(voter.getId()) && nodes.room(voter.getId()) == Server.Room.NONE)
                .map(voter -> voter.getName() + " has a full disk");
        List<String> troubles = new ArrayList<>(tablets.troubles(tablet));
        full.forEach(troubles::add);
        if (tablets.isBehind(tablet) && !tablets.hasGoneBack(tablet)) {
            troubles.add("its leader has not reported its last split or move");
        }
        if (tablets.leader(tablet).isEmpty() && !hasSurvivor(tablet) && hasDamagedStore(tablet)) {
            troubles.add(
                    "it is being mended from the damaged stores in minitable.kept_data, so force it only if its servers log that it cannot be");
        }
        if (tablet.getFrozen()) {
            troubles.add("its keys wait for the tablet before it to absorb them");
        }
        if (table.isFollowedByGap(tablet) && tablets.leader(tablet).isPresent()) {
            troubles.add("the keys from (" + Key.from(tablet.getKeys().getEnd())
                    + ") on are in a tablet that no leader has reported; if this lasts, start the servers that are down or, if that data is lost for good, give those keys to an empty tablet: "
                    + forceCall(tablet, true));
        }
        return troubles;
    }

    /**
     * What ends the block of a tablet that may have had a leader and has none. If it has no replica, its rows may be in old ones of
     * the nearest tablet before it that has any.
     */
    private Optional<String> remedy(TableTablets table, TabletEntry entry, TabletDescriptor lastWithSurvivor) {
        TabletDescriptor tablet = entry.getTablet();
        boolean isNew = !entry.getStarted()
                && entry.getPredecessorId() == 0
                && !term.state().catalog().mayHaveGoneBackSince(tablet.getTabletId());
        if (isNew || tablets.leader(tablet).isPresent()) {
            return Optional.empty();
        }
        // A force of old copies also gives up the children that they know nothing of.
        Stream<TabletDescriptor> children = tablets.isBehind(tablet)
                ? table.coveredBy(tablets.status(tablet.getTabletId()).report().getTablet()).stream()
                        .filter(child -> !tablets.isHeld(child.getTabletId()))
                : Stream.empty();
        List<NodeRef> down = Stream.concat(Stream.of(tablet), children)
                .flatMap(each -> each.getVotersList().stream())
                .filter(voter -> !nodes.isUp(voter.getId()))
                .distinct()
                .toList();
        boolean hasSurvivor = hasSurvivor(tablet) || tablets.isHeld(entry.getPredecessorId());
        boolean otherFirst = !hasSurvivor && hasOnlyOldSurvivors(lastWithSurvivor);
        return Optional.of("%s, %s%s"
                .formatted(
                        down.isEmpty()
                                ? "if this lasts"
                                : "start " + String.join(" and ", TabletChanges.names(down))
                                        + (down.size() == 1 && hasSurvivor && !tablets.isBehind(tablet)
                                                ? ", with an empty folder if its own is lost; if the tablet still waits"
                                                : " or, if that data is lost for good"),
                        otherFirst ? "first force the tablet whose older replicas may have its rows: " : "",
                        otherFirst ? forceCall(lastWithSurvivor, false) : forceCall(tablet, !hasSurvivor)));
    }

    private boolean hasDamagedStore(TabletDescriptor tablet) {
        return nodes.setAside().stream()
                .filter(kept -> kept.getName().contains(NodeMemory.DAMAGED_STORE))
                .anyMatch(kept -> TabletChanges.names(tablet.getVotersList()).containsAll(kept.getNodesList()));
    }

    static String forceCall(TabletDescriptor tablet, boolean acceptEmpty) {
        return "CALL minitable.force_tablet(%d, accept_data_loss => true%s)"
                .formatted(tablet.getTabletId(), acceptEmpty ? ", accept_empty => true" : "");
    }

    private boolean hasSurvivor(TabletDescriptor tablet) {
        return tablets.isBehind(tablet)
                || survivors(tablet).findAny().isPresent()
                || tablets.isHeld(tablet.getTabletId());
    }

    private boolean hasOnlyOldSurvivors(TabletDescriptor tablet) {
        return tablets.isBehind(tablet)
                || (tablets.leader(tablet).isEmpty()
                        && hasSurvivor(tablet)
                        && survivors(tablet).allMatch(replica -> replica.getVersion() < tablet.getVersion()));
    }

    private Stream<TabletReplicaReport> survivors(TabletDescriptor tablet) {
        return tablet.getVotersList().stream()
                .filter(voter -> nodes.isUp(voter.getId()))
                .flatMap(voter -> tablets.replica(voter.getId(), tablet.getTabletId()).stream())
                .filter(replica -> replica.getTableId() != 0);
    }

    CompletableFuture<ListNodesResponse> nodes() {
        return totals.recent().thenApply(this::nodes);
    }

    private ListNodesResponse nodes(Totals.Tally tally) {
        Census census = new Census(term, tablets);
        ListNodesResponse.Builder listing = ListNodesResponse.newBuilder();
        term.state().nodes().all().stream()
                .filter(record -> !record.getReplaced())
                .sorted(Comparator.comparing(
                        record -> NodeRegistry.refOf(record).getName()))
                .forEach(record -> {
                    long id = NodeRegistry.refOf(record).getId();
                    listing.addNodesBuilder()
                            .setNode(record.getDescription())
                            .setState(state(nodes.server(record), census.replicasOn(id)))
                            .setReplicas(census.replicasOn(id))
                            .setLeaders(nodes.isUp(id) ? tally.leadersOn(id) : 0)
                            .setRepairHeldUntil(
                                    nodes.isExcused(record)
                                            ? record.getAbsence().getUntilMicros()
                                            : 0)
                            .setLeadsControllers(id == term.environment().self().getId());
                });
        return listing.build();
    }

    static String state(Server server, int replicas) {
        return switch (server.liveness()) {
            case GONE -> "gone";
            case SILENT -> "down";
            case UP -> {
                if (server.draining()) {
                    yield replicas == 0 ? "drained" : "draining";
                }
                if (server.room() == Server.Room.NONE) {
                    yield "full";
                }
                yield server.slow() ? "slow" : "up";
            }
        };
    }
}
