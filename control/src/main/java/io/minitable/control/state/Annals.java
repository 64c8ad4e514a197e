package io.minitable.control.state;

import io.minitable.protocol.AnnalsState;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.Skipped;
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

    /** 0 while the log is that of a release which kept none. */
    private long firstId;

    void beginAt(long nextId) {
        firstId = firstId == 0 ? nextId : firstId;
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
        present.forEach(endedTableIds::remove);
        tableIds(before).filter(id -> !present.contains(id)).forEach(this::noteEnd);
    }

    private static Stream<Long> tableIds(CatalogState catalog) {
        return Stream.concat(
                catalog.getTablesList().stream().map(TableDescriptor::getId),
                catalog.getKeptTablesList().stream().map(kept -> kept.getTable().getId()));
    }

    void noteEnd(long tableId) {
        if (firstId != 0 && endedTableIds.add(tableId) && endedTableIds.size() > MAX_RECORDS) {
            endedTableIds.removeFirst();
        }
    }

    void noteVersionGap(Skipped gap) {
        if (firstId != 0) {
            versionGapEndsByStart.put(gap.getFrom(), gap.getTo());
        }
        if (versionGapEndsByStart.size() > MAX_RECORDS) {
            versionGapEndsByStart.pollFirstEntry();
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
        saved.getVersionGapsList().forEach(this::noteVersionGap);
    }
}
