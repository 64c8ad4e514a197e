package io.minitable.rpc.cluster;

import io.minitable.core.ClusterVersion;
import io.minitable.core.Gate;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.Micros;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.protocol.TableHistory;
import io.minitable.protocol.TableHistory.Time;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/**
 * What a history's record in the catalog says about its rows.
 *
 * <p>A history is an ordinary table whose key is {@code as_of} and then its source's key. A time's rows are written one batch after
 * another, so the table holds parts of times too. Only the record tells which are whole. A copy is named there before it writes a row,
 * and never gets the date of an earlier one, so every row belongs to a time that is kept, is being copied, or can never be kept again.
 * Dates rise, unless a wrong one has been put right.
 */
public record KeptTimes(TableHistory history) {
    /** The history's first column. The source's follow it, in their order. */
    public static final String COLUMN = "as_of";

    /** Each takes about 35 bytes of the catalog, which travels whole to every node. */
    public static final int MAX_TIMES = 10_000;

    /** Dates that differ by less are both taken to be right. */
    public static final long DATE_SLACK_MICROS = TimeUnit.MINUTES.toMicros(1);

    /** The times between two others, which are not included. */
    public record Gap(long after, long before) {}

    /** The rows from the first of some times to the last, without those in the gaps. If there are none, both are 0, which no row has. */
    public record Span(List<Time> times, List<Gap> gaps) {
        public long first() {
            return times.isEmpty() ? 0 : times.getFirst().getAsOf();
        }

        public long last() {
            return times.isEmpty() ? 0 : times.getLast().getAsOf();
        }

        /** Given the rows that the table has for each {@code as_of}, by how many those in this span are off, if they are. */
        public Map<Long, Long> miscounted(Map<Long, Long> rowsByTime) {
            NavigableMap<Long, Long> surplus = new TreeMap<>(rowsByTime).subMap(first(), true, last(), true);
            gaps.forEach(
                    gap -> surplus.subMap(gap.after, false, gap.before, false).clear());
            times.forEach(time -> surplus.merge(time.getAsOf(), -time.getRows(), Long::sum));
            surplus.values().removeIf(rows -> rows == 0);
            surplus.replaceAll((_, rows) -> Math.abs(rows));
            return surplus;
        }

        /** What is left of these times lies in gaps, as an abandoned copy does. */
        public Span without(Set<Long> lost) {
            NavigableSet<Long> sorted = new TreeSet<>(lost);
            List<Time> whole = new ArrayList<>();
            for (Time time : times) {
                if (!lost.contains(time.getAsOf())) {
                    boolean followsLost = !whole.isEmpty()
                            && !sorted.subSet(whole.getLast().getAsOf(), time.getAsOf())
                                    .isEmpty();
                    whole.add(
                            followsLost
                                    ? time.toBuilder().setFollowsAbandoned(true).build()
                                    : time);
                }
            }
            return new Span(whole, gapsAmong(whole));
        }
    }

    public static KeptTimes of(Catalog.Table table) {
        return new KeptTimes(table.descriptor().getHistory());
    }

    public static MinitableException readOnly(String name) {
        return SqlState.WRONG_OBJECT_TYPE.error(
                "\"" + name + "\" is a history, which can only be queried with SQL",
                "It follows its table. minitable.keep_history and minitable.stop_history change it.");
    }

    /** Detaches a history from its source. */
    public static TableHistory.Builder stop(TableHistory.Builder history, ClusterVersion version) {
        if (!history.getSource().isEmpty() && Gate.HISTORY_RECORDS.isOpenAt(version)) {
            history.setFormerSource(history.getSource());
        }
        return history.clearSource();
    }

    /** The watermark at which the source had a time's rows. */
    public static long watermarkOf(Time time) {
        return time.getWatermark() == 0 ? time.getAsOf() : time.getWatermark();
    }

    /** The start of the keys of a time's rows. */
    public static Key prefixOf(long asOf) {
        return Key.of(Micros.toInstant(asOf));
    }

    /** What follows the time in a row's key. */
    public static Key sourceKeyOf(Key key) {
        return Key.from(key.toByteString().substring(key.column(0).bytes().length));
    }

    public Rate rate() {
        return Rate.parse(history.getRate());
    }

    public boolean isStopped() {
        return history.getSource().isEmpty();
    }

    /** The times that have not expired, oldest first. */
    public List<Time> times() {
        return history.getTimesList().stream()
                .filter(time -> time.getExpiredAt() == 0)
                .toList();
    }

    /** The watermark from which reads see just the {@link #times}, or 0. */
    public long changedAt() {
        return history.getTimesList().stream().mapToLong(Time::getKeptAt).max().orElse(0);
    }

    /** The latest time that is kept or being copied, or 0. */
    public long latest() {
        return Math.max(
                history.getCopy().getAsOf(),
                history.getTimesCount() == 0
                        ? 0
                        : history.getTimesList().getLast().getAsOf());
    }

    /** The time that is being copied, or else was kept last, or 0. It is the {@link #latest} unless a date has been put right. */
    public long lastBegun() {
        return history.hasCopy() ? history.getCopy().getAsOf() : lastKept();
    }

    private long lastKept() {
        return history.getTimesList().stream()
                .max(Comparator.comparingLong(Time::getKeptAt).thenComparingLong(Time::getAsOf))
                .map(Time::getAsOf)
                .orElse(0L);
    }

    /** Whether it has gone by a later date than this, which was then wrong. */
    public boolean isAheadOf(long date) {
        return Math.max(latest(), history.getDueAt() - history.getEveryMicros()) > date + DATE_SLACK_MICROS;
    }

    public boolean isDue(long date) {
        return !isStopped()
                && (date >= history.getDueAt()
                        || (isAheadOf(date) && !keptPeriods().contains(periodOf(date))));
    }

    /** The start of the first period after this date's that has no time. */
    public long freePeriodAfter(long date) {
        Set<Long> kept = keptPeriods();
        long period = periodOf(date) + history.getEveryMicros();
        while (kept.contains(period)) {
            period += history.getEveryMicros();
        }
        return period;
    }

    private Set<Long> keptPeriods() {
        return times().stream().map(time -> periodOf(time.getAsOf())).collect(Collectors.toSet());
    }

    /** The rows that a read at this watermark counts. They are whole there, unless its tablets have lost writes. Later changes leave it equal. */
    public Span at(long watermark) {
        List<Time> seen = history.getTimesList().stream()
                .filter(time ->
                        time.getKeptAt() <= watermark && (time.getExpiredAt() == 0 || watermark < time.getExpiredAt()))
                .map(time -> time.toBuilder().clearExpiredAt().build())
                .toList();
        return new Span(seen, gapsAmong(seen));
    }

    private static List<Gap> gapsAmong(List<Time> times) {
        List<Gap> gaps = new ArrayList<>();
        for (int i = 1; i < times.size(); i++) {
            if (times.get(i).getFollowsAbandoned()) {
                gaps.add(new Gap(times.get(i - 1).getAsOf(), times.get(i).getAsOf()));
            }
        }
        return gaps;
    }

    /**
     * The keys of expired and abandoned times. They may be deleted once the history's watermark has reached {@link #changedAt}, since
     * every later delete then lies above the watermarks at which an expired time is seen.
     */
    public List<KeyRange> deadKeys() {
        List<Time> times = times();
        long present = lastBegun();
        long firstLive =
                times.isEmpty() ? present : Math.min(present, times.getFirst().getAsOf());
        List<Gap> gaps = new ArrayList<>(gapsAmong(times));
        if (history.getCopy().getFollowsAbandoned()) {
            times.reversed().stream()
                    .filter(time -> time.getAsOf() < present)
                    .findFirst()
                    .ifPresent(before -> gaps.add(new Gap(before.getAsOf(), present)));
        }
        List<KeyRange> dead = new ArrayList<>(List.of(new KeyRange(Key.EMPTY, prefixOf(firstLive))));
        // Later copies go into a gap that lies ahead.
        gaps.stream()
                .filter(gap -> gap.before <= present)
                .forEach(gap -> KeyRange.between(prefixOf(gap.after + 1), prefixOf(gap.before))
                        .ifPresent(dead::add));
        return dead;
    }

    public boolean isDead(long asOf) {
        return deadKeys().stream().anyMatch(keys -> keys.contains(prefixOf(asOf)));
    }

    /** The start of the period that a moment lies in. */
    public long periodOf(long micros) {
        return micros - Math.floorMod(micros, history.getEveryMicros());
    }

    /** How many whole periods the history goes back. */
    public long periodsKept() {
        return history.getKeepMicros() / history.getEveryMicros();
    }

    /** How many of the oldest {@link #times} are to expire. Age alone would let one leap of the clock, or a long outage, erase all. */
    public int expiredCount() {
        List<Time> times = times();
        long newest = periodOf(lastKept());
        return (int) times.stream()
                .limit(Math.max(0, times.size() - periodsKept()))
                .filter(time -> periodOf(time.getAsOf()) + history.getEveryMicros() + history.getKeepMicros() <= newest)
                .count();
    }

    /** When each time was due whose period has ended without one by this moment, as far back as times are kept. */
    public List<Long> missedBy(long micros) {
        long every = history.getEveryMicros();
        long present = periodOf(micros);
        long oldest = present - periodsKept() * every;
        LongStream overdue = isStopped()
                ? LongStream.empty()
                : LongStream.iterate(
                        Math.max(history.getDueAt(), oldest), due -> due < present, due -> periodOf(due) + every);
        List<Long> missed = LongStream.concat(history.getMissedList().stream().mapToLong(Long::longValue), overdue)
                .boxed()
                .toList();
        long since =
                times().isEmpty() ? oldest : Math.min(oldest, times().getFirst().getAsOf());
        return missed.stream()
                .skip(Math.max(0, missed.size() - MAX_TIMES))
                .filter(due -> due >= since)
                .toList();
    }
}
