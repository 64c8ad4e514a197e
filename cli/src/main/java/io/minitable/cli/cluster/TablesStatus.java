package io.minitable.cli.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.minitable.control.SampleProgress;
import io.minitable.core.Micros;
import io.minitable.protocol.TableSampleStatus;
import io.minitable.protocol.TabletListing;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.ReadyBands;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Stream;

/** The part of {@code minitable cluster status} that is about tables: a line for each, then what needs attention. */
final class TablesStatus {
    private static final long LATE_MICROS = 2 * Micros.PER_SECOND;
    private static final int MAX_TABLETS_SHOWN = 20;
    private static final List<String> STATES_WITHOUT_SERVICE = List.of("unavailable", "starting");

    private final ControllersView view;
    private final TextTable tables = new TextTable("TABLE", "TABLETS", "SAMPLES", "AGE");
    private final TextTable troubles = new TextTable("TABLE", "PART", "TROUBLE");

    private TablesStatus(ControllersView view) {
        this.view = view;
    }

    static String of(ControllersView view) {
        String tables = view.catalog().tables().isEmpty() ? "There are no tables." : new TablesStatus(view).describe();
        TextTable kept = new TextTable("KEPT", "NAME", "NODES", "DETAIL");
        view.kept()
                .forEach(data -> kept.add(
                        data.getKind(), data.getName(), String.join(",", data.getNodesList()), data.getDetail()));
        TextTable links = new TextTable("CUT FROM", "TO", "RELAYED BY");
        view.cutLinks().forEach(link -> links.add(link.getFrom(), link.getTo(), link.getRelay()));
        TextTable warnings = new TextTable("WARNING");
        view.warnings().forEach(warnings::add);
        return tables
                + Stream.of(kept, links, warnings)
                        .filter(table -> !table.isEmpty())
                        .map(table -> "\n\n" + table)
                        .collect(joining());
    }

    private String describe() {
        view.catalog().tables().stream()
                .sorted(Comparator.comparing(Catalog.Table::name))
                .forEach(this::add);
        List<TabletListing> unready = view.tablets().stream()
                .filter(tablet -> !tablet.getState().equals("ready"))
                .sorted(Comparator.comparing(tablet -> !STATES_WITHOUT_SERVICE.contains(tablet.getState())))
                .toList();
        unready.stream()
                .limit(MAX_TABLETS_SHOWN)
                .forEach(tablet -> troubles.add(
                        tablet.getTableName(),
                        "tablet " + tablet.getRoute().getTabletId(),
                        tablet.getState() + ": " + tablet.getDetail()));
        if (unready.size() > MAX_TABLETS_SHOWN) {
            troubles.add(
                    null,
                    (unready.size() - MAX_TABLETS_SHOWN) + " more",
                    "SELECT * FROM minitable.tablets WHERE state <> 'ready'");
        }
        return troubles.isEmpty() ? tables.toString() : tables + "\n\n" + troubles;
    }

    private void add(Catalog.Table table) {
        TableSampleStatus status = view.samples().getTablesList().stream()
                .filter(each -> each.getWatermark().getTableId() == table.id())
                .findFirst()
                .orElse(TableSampleStatus.getDefaultInstance());
        boolean hasWatermark = !new ReadyBands(status.getWatermark()).isEmpty();
        long ageMicros =
                view.samples().getClock().getNowMicros() - status.getWatermark().getWatermark();
        boolean hasAge = status.getWatermark().getWatermark()
                >= view.samples().getClock().getUnbrokenSinceMicros();
        String age = hasAge ? "%,d ms".formatted(ageMicros / 1_000) : "unknown";
        tables.add(
                table.name(),
                countTablets(table),
                table.samples().isEmpty() ? null : listSamples(table, status),
                hasWatermark ? age : null);
        if (hasWatermark && (!hasAge || ageMicros > LATE_MICROS)) {
            troubles.add(table.name(), "watermark", status.getHoldback().getExplanation());
        }
    }

    private String countTablets(Catalog.Table table) {
        return view.tablets().stream()
                .filter(tablet -> tablet.getRoute().getTableId() == table.id())
                .collect(groupingBy(TabletListing::getState, TreeMap::new, counting()))
                .entrySet()
                .stream()
                .map(state -> state.getValue() + " " + state.getKey())
                .collect(joining(", "));
    }

    private static String listSamples(Catalog.Table table, TableSampleStatus status) {
        return table.samples().stream()
                .map(sample -> {
                    SampleProgress progress = SampleProgress.of(table, sample, status);
                    return sample.describe(table.schema())
                            + (progress.ready()
                                    ? " ready"
                                    : " backfilling (%.0f%%)".formatted(100 * progress.fraction()));
                })
                .collect(joining(", "));
    }
}
