package io.minitable.gateway.backup;

import com.google.common.collect.Iterables;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.BackupManifest;
import io.minitable.protocol.BackupRange;
import io.minitable.protocol.BackupRef;
import io.minitable.protocol.BackupTable;
import io.minitable.protocol.BackupTask;
import io.minitable.protocol.BackupTaskResult;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.PinnedTablet;
import io.minitable.query.fetch.Snapshot;
import io.minitable.rpc.Messages;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Has every range of a plan written, each by any replica that has its pin. A range that is written already costs one look. */
final class RangeCopies {
    private static final int RANGES_A_SERVER = 2;

    /** Over all ranges. Few tablets are cut into many shares for a restore, and many tablets need no cuts. */
    private static final int MAX_CUTS = 16_384;

    private static final int MAX_CUTS_A_RANGE = 64;

    /** A follower gets its pin a moment after its leader. */
    private static final int LOOKS_FOR_A_PIN = 5;

    private static final Duration BETWEEN_LOOKS = Duration.ofMillis(20);

    private final Run run;
    private final TabletServers servers;
    private final BackupManifest planned;
    private final BackupManifest base;
    private final List<BackupRef> bases = new ArrayList<>();
    private final long partBytes;
    private final Map<String, Semaphore> turnsByServer = new ConcurrentHashMap<>();
    private final Map<Integer, BackupRange> writtenByNumber = new ConcurrentHashMap<>();
    private final Set<Long> usedBackupIds = ConcurrentHashMap.newKeySet();

    private record Copy(PinnedTablet tablet, BackupTask.WriteRange.Builder request) {}

    /** @param base without tables for a full backup */
    RangeCopies(Run run, TabletServers servers, BackupManifest planned, BackupManifest base, long partBytes) {
        this.run = run;
        this.servers = servers;
        this.planned = planned;
        this.base = base;
        this.partBytes = partBytes;
        if (base.getTablesCount() > 0) {
            bases.addAll(base.getBasesList());
            bases.add(BackupRef.newBuilder()
                    .setId(base.getId())
                    .setLocation(run.job().getBase())
                    .build());
        }
    }

    /** Gives the complete manifest. */
    BackupManifest write(Snapshot snapshot) {
        List<Copy> copies = new ArrayList<>();
        for (int table = 0; table < planned.getTablesCount(); table++) {
            long tableId = planned.getCatalog().getTables(table).getId();
            KeyRangeMap<BackupRange> before = baseRangesOf(tableId);
            for (BackupRange range : planned.getTables(table).getRangesList()) {
                KeyRange keys = Messages.range(range.getKeys());
                PinnedTablet tablet = Iterables.getOnlyElement(snapshot.pieces(tableId, List.of(keys)))
                        .tablet();
                BackupTask.WriteRange.Builder request = BackupTask.WriteRange.newBuilder()
                        .setPin(tablet.pin())
                        .setRange(range)
                        .setPartBytes(partBytes)
                        .setBaseId(base.getId());
                before.overlapping(keys).forEach(shared -> request.addBaseRanges(shared.value()));
                copies.add(new Copy(tablet, request));
            }
        }
        var steps = new Steps(run, copies.size(), 0);
        steps.runAll(copies.size(), (cancellation, step) -> {
            Copy copy = copies.get(step);
            copy.request().setMaxCuts(Math.min(MAX_CUTS_A_RANGE, MAX_CUTS / copies.size()));
            note(copy.tablet()
                    .read(
                            cancellation,
                            server ->
                                    writeOn(server, copy.request(), cancellation, soFar -> steps.count(step, soFar))));
        });
        BackupManifest.Builder manifest = planned.toBuilder();
        for (BackupTable.Builder table : manifest.getTablesBuilderList()) {
            for (int i = 0; i < table.getRangesCount(); i++) {
                table.setRanges(
                        i,
                        Objects.requireNonNull(
                                writtenByNumber.get(table.getRanges(i).getNumber())));
            }
        }
        bases.stream().filter(each -> usedBackupIds.contains(each.getId())).forEach(manifest::addBases);
        return manifest.build();
    }

    /** A table keeps its id through renames and changes of columns. One that was truncated or restored has another, and is copied whole. */
    private KeyRangeMap<BackupRange> baseRangesOf(long tableId) {
        var ranges = new KeyRangeMap<BackupRange>();
        IntStream.range(0, base.getTablesCount())
                .filter(table -> base.getCatalog().getTables(table).getId() == tableId)
                .forEach(table -> base.getTables(table)
                        .getRangesList()
                        .forEach(range -> ranges.put(Messages.range(range.getKeys()), range)));
        return ranges;
    }

    private BackupTaskResult writeOn(
            String server,
            BackupTask.WriteRange.Builder request,
            Cancellation cancellation,
            Consumer<BackupTaskResult> progress) {
        Semaphore turns = turnsByServer.computeIfAbsent(server, _ -> new Semaphore(RANGES_A_SERVER, true));
        // Those who have a turn give it up as soon as they are cancelled.
        turns.acquireUninterruptibly();
        try {
            // The next run gives the task the same id, and so joins one that is under way.
            BackupTask.Builder task = BackupTask.newBuilder()
                    .setTaskId(planned.getId() + request.getRange().getNumber())
                    .setBackupId(planned.getId())
                    .addAllBases(bases)
                    .setWriteRange(request);
            for (int look = 1; ; look++) {
                try {
                    return servers.runOn(server, task, cancellation, progress);
                } catch (MinitableException failure) {
                    if (!failure.is(SqlState.SERIALIZATION_FAILURE) || look == LOOKS_FOR_A_PIN) {
                        throw failure;
                    }
                    cancellation.pause(BETWEEN_LOOKS);
                }
            }
        } finally {
            turns.release();
        }
    }

    private void note(BackupTaskResult result) {
        writtenByNumber.put(result.getRange().getNumber(), result.getRange());
        usedBackupIds.addAll(result.getUsedBackupIdsList());
        if (!result.getNotice().isEmpty()) {
            run.notice(result.getNotice());
        }
    }
}
