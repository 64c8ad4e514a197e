package io.minitable.rpc.cluster;

import io.minitable.core.Column;
import io.minitable.core.Micros;
import io.minitable.core.ValueRange;
import io.minitable.protocol.TableHistory;
import io.minitable.protocol.TableHistory.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The least and greatest values that a history's columns had in its whole source. They tell how large the rows that it lacks may have been,
 * which bounds its sums. Neighbouring times share their limits, so the catalog holds only a few sets.
 */
public record KeptLimits(Catalog.Table history) {
    /** An outlier widens the bounds for up to one such part of {@code keep} after its time has expired. */
    private static final int PARTS = 4;

    /** What holds for every time that is seen at the watermark. Empty if that is unknown for one of them. */
    public Optional<ValueRange> of(int position, long watermark) {
        KeptTimes.Span span = KeptTimes.of(history).at(watermark);
        if (position == 0) {
            return Optional.of(new ValueRange(Micros.toInstant(span.first()), Micros.toInstant(span.last())));
        }
        return history.descriptor().getHistory().getLimitsList().stream()
                .filter(limits -> limits.getLastAsOf() >= span.first())
                .map(limits -> rangeIn(limits, position))
                .reduce(Optional.of(ValueRange.EMPTY), KeptLimits::union);
    }

    private Optional<ValueRange> rangeIn(Limits limits, int position) {
        Column column = history.schema().columns().get(position);
        if (limits.containsRanges(position)) {
            return Optional.of(ValueRange.decode(column, limits.getRangesOrThrow(position)));
        }
        return position >= limits.getColumns() && !column.isGenerated()
                ? Optional.of(ValueRange.EMPTY.with(column.defaultValue()))
                : Optional.empty();
    }

    private static Optional<ValueRange> union(Optional<ValueRange> one, Optional<ValueRange> other) {
        return one.flatMap(first -> other.map(first::union));
    }

    /** The sets to store once a time with these limits is kept. */
    public List<Limits> with(Limits added, long asOf) {
        TableHistory record = history.descriptor().getHistory();
        long oldest = record.getTimesCount() == 0 ? 0 : record.getTimes(0).getAsOf();
        List<Limits> sets = new ArrayList<>(record.getLimitsList());
        sets.removeIf(limits -> limits.getLastAsOf() < oldest);
        Limits.Builder next = added.toBuilder().setFirstAsOf(asOf).setLastAsOf(asOf);
        if (!sets.isEmpty()
                && asOf > sets.getLast().getLastAsOf()
                && asOf - sets.getLast().getFirstAsOf() < record.getKeepMicros() / PARTS) {
            Limits earlier = sets.removeLast();
            next.setFirstAsOf(earlier.getFirstAsOf()).clearRanges();
            for (int position : added.getRangesMap().keySet()) {
                union(rangeIn(earlier, position), rangeIn(added, position))
                        .ifPresent(range -> next.putRanges(position, range.encode()));
            }
        }
        sets.add(next.build());
        return sets;
    }
}
