package io.minitable.tablet.state;

import io.minitable.core.CellSet;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.protocol.HashSpan;
import io.minitable.protocol.TabletCommand;
import io.minitable.protocol.TabletRecord;
import io.minitable.protocol.TabletRecord.CaptureStep;
import io.minitable.rpc.Messages;
import io.minitable.sql.sampling.BandFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;

/**
 * Which hashes a tablet captures, and since when. Completeness starts anew for a hash whenever its capture does. All
 * samplings share one change log, which has a change once however many of them want it.
 *
 * <p>The log has NULL in the cells that no shard wants. For a reader that needs such a cell, it is complete only from when it has that
 * cell again.
 */
final class Capture {
    private static final Capture NONE = new Capture(List.of(), CellSet.NONE);
    private static final long STILL_UNSAMPLED = Long.MAX_VALUE;

    private final List<Step> steps;
    private final List<HashBand> bands;
    private final List<BandFilter> filters;
    private final CellSet unsampledCells;

    /** The hashes of the band that no earlier step has have been captured without a break after {@code since}. */
    private record Step(HashBand band, long since) {
        static Step of(CaptureStep step) {
            return new Step(new HashBand(Messages.sampling(step.getBy()), 0, step.getLastHash()), step.getSince());
        }

        CaptureStep.Builder message() {
            CaptureStep.Builder step =
                    CaptureStep.newBuilder().setLastHash(band.last()).setSince(since);
            return band.by().isRows() ? step : step.setBy(Messages.of(band.by()));
        }
    }

    Capture(TabletRecord tablet) {
        this(
                tablet.getCaptureList().stream().map(Step::of).toList(),
                CellSet.of(tablet.getUnsampledUntilMap().entrySet().stream()
                        .filter(cell -> cell.getValue() == STILL_UNSAMPLED)
                        .mapToInt(Map.Entry::getKey)));
    }

    private Capture(List<Step> steps, CellSet unsampledCells) {
        this.unsampledCells = unsampledCells;
        this.steps = steps;
        this.bands = HashBand.extents(steps.stream().map(Step::band).toList());
        this.filters = bands.stream().map(BandFilter::new).toList();
    }

    /** One that only tells which keys have these hashes. */
    static Capture of(List<HashSpan> hashes) {
        return hashes.isEmpty()
                ? NONE
                : new Capture(
                        hashes.stream()
                                .map(span -> new Step(Messages.band(span), 0))
                                .toList(),
                        CellSet.NONE);
    }

    boolean encloses(List<HashBand> others) {
        return others.stream().allMatch(other -> bands.stream().anyMatch(band -> band.encloses(other)));
    }

    /** The captured hashes of each sampling that has any. */
    List<HashBand> bands() {
        return bands;
    }

    CellSet unsampledCells() {
        return unsampledCells;
    }

    boolean includes(Key key, long keyHash) {
        for (int i = 0; i < filters.size(); i++) {
            if (filters.get(i).holds(key, keyHash)) {
                return true;
            }
        }
        return false;
    }

    /** The record with the thresholds that the command asks for, which take effect after {@code last}. */
    TabletRecord change(TabletRecord tablet, TabletCommand.Capture command, long last) {
        if (command.getCatalogVersion() <= tablet.getCaptureCatalogVersion()) {
            return tablet;
        }
        TabletRecord.Builder changed = tablet.toBuilder()
                .setCaptureCatalogVersion(command.getCatalogVersion())
                .clearCapture();
        List<Step> next = new ArrayList<>();
        if (command.hasLastHash()) {
            next.addAll(stepsUpTo(HashBand.upTo(command.getLastHash()), last));
        }
        command.getSiteHashesList().forEach(span -> next.addAll(stepsUpTo(Messages.band(span), last)));
        next.forEach(step -> changed.addCapture(step.message()));

        unsampledCells.stream().forEach(cell -> changed.putUnsampledUntil(cell, last));
        new CellSet(command.getUnsampledCells())
                .stream().forEach(cell -> changed.putUnsampledUntil(cell, STILL_UNSAMPLED));
        return changed.build();
    }

    private List<Step> stepsUpTo(HashBand wanted, long last) {
        List<Step> kept = new ArrayList<>();
        long since = last;
        for (Step step : steps) {
            if (step.band.encloses(wanted)) {
                since = step.since;
                break;
            }
            if (wanted.encloses(step.band)) {
                kept.add(step);
            }
        }
        kept.add(new Step(wanted, since));
        return kept;
    }

    OptionalLong completeFrom(TabletRecord tablet, HashBand band) {
        // Steps are added on top, so the first that encloses the band is its newest.
        for (Step step : steps) {
            if (step.band.encloses(band)) {
                return OptionalLong.of(Math.max(step.since, tablet.getLogFrom()));
            }
        }
        return OptionalLong.empty();
    }

    /** The change records after this timestamp have every cell, but perhaps for these. */
    static long wholeFrom(TabletRecord tablet, CellSet unneeded) {
        return tablet.getUnsampledUntilCount() == 0
                ? 0
                : tablet.getUnsampledUntilMap().entrySet().stream()
                        .filter(cell -> !unneeded.contains(cell.getKey()))
                        .mapToLong(Map.Entry::getValue)
                        .reduce(0, Math::max);
    }

    /** A collector for changes that the tablet has in full. Asking for others is a bug that would corrupt a sample. */
    ChangeCollector collector(
            TabletRecord tablet, long last, KeyRange keys, HashBand band, long from, long to, int maxBytes) {
        if (from < completeFrom(tablet, band).orElse(Long.MAX_VALUE)
                || from > to
                || to > last
                || !Messages.range(tablet.getKeys()).encloses(keys)) {
            throw new IllegalArgumentException("tablet %d does not have all changes to %s in %s after %d"
                    .formatted(tablet.getTabletId(), keys, band, from));
        }
        return new ChangeCollector(keys, band, from, to, maxBytes);
    }
}
