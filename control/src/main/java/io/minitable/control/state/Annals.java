package io.minitable.control.state;

import io.minitable.protocol.AnnalsState;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.Skipped;
import io.minitable.protocol.StateChange;
import io.minitable.protocol.TableDescriptor;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * What the controllers know of their own history beyond the catalog, which travels to every node and so lists only the latest gaps:
 * which tables have ended, and which older versions were left out.
 */
final class Annals {
    /** Of each kind. A table whose end is no longer recorded counts as forgotten, so its data stays. */
    private static final int MAX_RECORDS = 65_536;

    private final SequencedSet<Long> endedTableIds = new LinkedHashSet<>();
    private final NavigableMap<Long, Long> versionGapEndsByStart = new TreeMap<>();
    private final ChangeRecorder recorder;

    /** 0 while the log is that of a release which kept none. */
    private long firstId;

    Annals(ChangeRecorder recorder) {
        this.recorder = recorder;
    }

    void beginAt(long nextId) {
        if (firstId == 0) {
            make(StateChange.newBuilder().setBeginAnnalsAt(nextId));
        }
    }

    /** Whether the end of a table with this id would have been recorded. */
    boolean covers(long id) {
        return firstId != 0 && id >= firstId;
    }

    boolean hasEnded(long tableId) {
        return endedTableIds.contains(tableId);
    }

    boolean leftOut(long version) {
        Map.Entry<Long, Long> gap = versionGapEndsByStart.floorEntry(version);
        return gap != null && version < gap.getValue();
    }

    void noteChange(CatalogState before, CatalogState after) {
        Set<Long> present = tableIds(after).collect(Collectors.toSet());
        tableIds(after)
                .filter(endedTableIds::contains)
                .forEach(id -> make(StateChange.newBuilder().setRemoveEndedTableId(id)));
        tableIds(before).filter(id -> !present.contains(id)).forEach(this::noteEnd);
    }

    private static Stream<Long> tableIds(CatalogState catalog) {
        return Stream.concat(
                catalog.getTablesList().stream().map(TableDescriptor::getId),
                catalog.getKeptTablesList().stream().map(kept -> kept.getTable().getId()));
    }

    void noteEnd(long tableId) {
        if (firstId != 0) {
            make(StateChange.newBuilder().setPutEndedTableId(tableId));
        }
        if (endedTableIds.size() > MAX_RECORDS) {
            make(StateChange.newBuilder().setRemoveEndedTableId(endedTableIds.getFirst()));
        }
    }

    void noteVersionGap(Skipped gap) {
        if (firstId != 0) {
            make(StateChange.newBuilder().setPutVersionGap(gap));
        }
        if (versionGapEndsByStart.size() > MAX_RECORDS) {
            make(StateChange.newBuilder().setRemoveVersionGapFrom(versionGapEndsByStart.firstKey()));
        }
    }

    private void make(StateChange.Builder change) {
        StateChange made = change.build();
        store(made);
        recorder.note(noted -> noted.mergeFrom(made));
    }

    void store(StateChange change) {
        switch (change.getChangeCase()) {
            case BEGIN_ANNALS_AT -> firstId = change.getBeginAnnalsAt();
            case PUT_ENDED_TABLE_ID -> endedTableIds.add(change.getPutEndedTableId());
            case REMOVE_ENDED_TABLE_ID -> endedTableIds.remove(change.getRemoveEndedTableId());
            case PUT_VERSION_GAP ->
                versionGapEndsByStart.put(
                        change.getPutVersionGap().getFrom(),
                        change.getPutVersionGap().getTo());
            case REMOVE_VERSION_GAP_FROM -> versionGapEndsByStart.remove(change.getRemoveVersionGapFrom());
            default -> throw new IllegalArgumentException(change.getChangeCase() + " is no change to the annals");
        }
    }

    /** Empty until they have begun. */
    Optional<AnnalsState> save() {
        AnnalsState.Builder saved = AnnalsState.newBuilder().setFirstId(firstId).addAllEndedTableIds(endedTableIds);
        versionGapEndsByStart.forEach(
                (from, to) -> saved.addVersionGapsBuilder().setFrom(from).setTo(to));
        return firstId == 0 ? Optional.empty() : Optional.of(saved.build());
    }

    void restore(AnnalsState saved) {
        firstId = saved.getFirstId();
        endedTableIds.clear();
        endedTableIds.addAll(saved.getEndedTableIdsList());
        versionGapEndsByStart.clear();
        saved.getVersionGapsList().forEach(gap -> versionGapEndsByStart.put(gap.getFrom(), gap.getTo()));
    }
}
