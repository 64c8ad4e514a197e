package io.minitable.control.keeper;

import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.KeyRangeMap.Part;
import io.minitable.protocol.HistoryKeeperState;
import io.minitable.protocol.HistoryKeeperState.Source;
import io.minitable.protocol.HistoryReport;
import io.minitable.protocol.Lineage;
import io.minitable.protocol.LostWrites;
import io.minitable.protocol.Recollection;
import io.minitable.protocol.WitnessedKeys;
import io.minitable.rpc.Messages;
import io.minitable.rpc.history.Witness;
import io.minitable.rpc.history.Witness.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * The controllers' witness of one table. It also knows which tablet each lineage came from, because one that was given up
 * always forks from its successor. The force has warned of that, so it is a loss only if a write is known to be missing.
 */
final class TableWitness {
    private static final int MAX_NOTES = 4;
    private static final Source UNKNOWN = Source.getDefaultInstance();

    private final Witness witness = new Witness(List.of());
    private final KeyRangeMap<Source> sources = new KeyRangeMap<>();
    private final List<KeyRange> changedKeys = new ArrayList<>();

    /** Keys that kept their branches, as they do at nearly every report. Those would make an outcome up to 20 times as large. */
    private final List<KeyRange> advancedKeys = new ArrayList<>();

    /** The records of the keys that it has been told of since the last call. */
    HistoryKeeperState.Table.Builder takeChanges() {
        HistoryKeeperState.Table.Builder changes = HistoryKeeperState.Table.newBuilder();
        for (KeyRange keys : changedKeys) {
            addSources(changes.addAllWitnessed(witness.saveWithin(keys)), sources.within(keys));
        }
        for (KeyRange keys : advancedKeys) {
            for (WitnessedKeys part : witness.saveWithin(keys)) {
                changes.addAdvanced(WitnessedKeys.newBuilder()
                        .setKeys(part.getKeys())
                        .setLineage(part.getLineage().toBuilder().clearBranches()));
            }
            addSources(changes, sources.within(keys));
        }
        changedKeys.clear();
        advancedKeys.clear();
        return changes;
    }

    /** Replaces its records of the keys that these have. */
    void store(HistoryKeeperState.Table saved) {
        witness.restore(saved.getWitnessedList());
        saved.getAdvancedList()
                .forEach(part -> witness.restoreTimes(Messages.range(part.getKeys()), part.getLineage()));
        for (Source source : saved.getSourcesList()) {
            sources.put(
                    Messages.range(source.getKeys()),
                    source.toBuilder().clearKeys().build());
        }
    }

    /** Follows a leader's lineage, and gives what that has lost. */
    List<LostWrites> hear(HistoryReport.Tablet tablet, List<Long> abandonedIds) {
        KeyRange keys = Messages.range(tablet.getKeys());
        List<WitnessedKeys> before = withoutTimes(keys);
        Verdict verdict = witness.hear(keys, tablet.getLineage());
        if (verdict == Verdict.Plain.WITNESS_BEHIND) {
            witness.forget(keys);
            verdict = witness.hear(keys, tablet.getLineage());
        }
        (withoutTimes(keys).equals(before) ? advancedKeys : changedKeys).add(keys);
        List<LostWrites> forks = verdict instanceof Verdict.Forked(List<LostWrites> all) ? all : List.of();
        List<LostWrites> losses = forks.stream()
                .filter(fork -> anySource(
                        fork,
                        source -> abandonedIds.contains(source.getTabletId())
                                ? source.getLastWrite() > fork.getFrom()
                                : source.getLastWrite() != 0 || source.getRecalled()))
                .map(this::withNotes)
                .toList();
        forks.forEach(fork -> update(
                Messages.range(fork.getKeys()), source -> source.toBuilder().clearNotes()));
        update(
                keys,
                source -> moveTo(source, tablet.getTabletId(), abandonedIds)
                        .setLastWrite(Math.max(source.getLastWrite(), tablet.getLastWrite())));
        return losses;
    }

    private List<WitnessedKeys> withoutTimes(KeyRange keys) {
        return witness.saveWithin(keys).stream()
                .map(part -> part.toBuilder()
                        .setLineage(part.getLineage().toBuilder().clearLast().clearIdleMicros())
                        .build())
                .toList();
    }

    /** Gives what the source has lost of a replica's memory. Whatever it may yet turn out to have lost is remembered. */
    List<LostWrites> recall(Recollection recollection, List<Long> abandonedIds) {
        List<LostWrites> losses = new ArrayList<>();
        for (WitnessedKeys witnessed : recollection.getWitnessedList()) {
            changedKeys.add(Messages.range(witnessed.getKeys()));
            for (Part<Source> part : sourcesOf(Messages.range(witnessed.getKeys()))) {
                boolean wasForced = part.value().getReplaced()
                        || abandonedIds.contains(part.value().getTabletId());
                if (!(wasForced && recollection.getPredatesForce())) {
                    Witness.Recall recall = witness.recall(part.range(), witnessed.getLineage());
                    recall.adopted().forEach(keys -> adopt(keys, recollection, abandonedIds));
                    // The lineage of a tablet that was given up says nothing about its successor's.
                    if (!abandonedIds.contains(part.value().getTabletId())) {
                        losses.addAll(recall.losses());
                    }
                }
            }
        }
        return losses;
    }

    boolean canCompare(Recollection recollection) {
        return recollection.getWitnessedList().stream()
                .allMatch(keys -> witness.canCompare(Messages.range(keys.getKeys()), keys.getLineage()));
    }

    /** Where the lineage has left the one that was witnessed. It changes nothing. */
    List<LostWrites> forksFrom(KeyRange keys, Lineage lineage) {
        return new Witness(witness.save()).recall(keys, lineage).losses();
    }

    private void adopt(KeyRange keys, Recollection recollection, List<Long> abandonedIds) {
        update(
                keys,
                source -> (recollection.getTabletId() == 0
                                ? source.toBuilder()
                                : moveTo(source, recollection.getTabletId(), abandonedIds))
                        .setRecalled(source.getRecalled() || recollection.getStarted())
                        .clearNotes()
                        .addAllNotes(Stream.concat(Stream.of(recollection.getNote()), source.getNotesList().stream())
                                .distinct()
                                .limit(MAX_NOTES)
                                .toList()));
    }

    /** A replica may speak before the leader does, and is named all the same. */
    private LostWrites withNotes(LostWrites fork) {
        return fork.toBuilder()
                .addAllNotes(sources.overlapping(Messages.range(fork.getKeys())).stream()
                        .flatMap(part -> part.value().getNotesList().stream())
                        .distinct()
                        .toList())
                .build();
    }

    private static Source.Builder moveTo(Source source, long tabletId, List<Long> abandonedIds) {
        return source.toBuilder()
                .setTabletId(tabletId)
                .setReplaced(source.getReplaced() || abandonedIds.contains(source.getTabletId()));
    }

    private boolean anySource(LostWrites fork, Predicate<Source> test) {
        return sources.overlapping(Messages.range(fork.getKeys())).stream().anyMatch(part -> test.test(part.value()));
    }

    private void update(KeyRange keys, Function<Source, Source.Builder> change) {
        sourcesOf(keys)
                .forEach(part ->
                        sources.put(part.range(), change.apply(part.value()).build()));
    }

    private List<Part<Source>> sourcesOf(KeyRange keys) {
        List<Part<Source>> parts = sources.within(keys);
        sources.gaps(keys).forEach(gap -> parts.add(new Part<>(gap, UNKNOWN)));
        return parts;
    }

    /** As {@link Witness#capture}. */
    Supplier<HistoryKeeperState.Table.Builder> capture() {
        Supplier<List<WitnessedKeys>> witnessed = witness.capture();
        List<Part<Source>> parts = sources.parts();
        return () -> addSources(HistoryKeeperState.Table.newBuilder().addAllWitnessed(witnessed.get()), parts);
    }

    private static HistoryKeeperState.Table.Builder addSources(
            HistoryKeeperState.Table.Builder saved, List<Part<Source>> parts) {
        parts.forEach(part -> saved.addSources(part.value().toBuilder().setKeys(Messages.of(part.range()))));
        return saved;
    }
}
