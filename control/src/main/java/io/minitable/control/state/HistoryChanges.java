package io.minitable.control.state;

import io.minitable.core.Gate;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.protocol.CatalogChange;
import io.minitable.protocol.ChangeHistory;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TableHistory;
import io.minitable.protocol.TableHistory.Time;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import io.minitable.rpc.cluster.KeptLimits;
import io.minitable.rpc.cluster.KeptTimes;
import io.minitable.rpc.cluster.TemporaryName;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Changes the records of tables' histories, and keeps other changes from harming those. {@link KeptTimes} says what a record means. */
record HistoryChanges(CatalogStore store) {
    /** For reads at earlier watermarks. Samples serve those for two minutes by default. */
    private static final long LISTED_AFTER_EXPIRY_MICROS = TimeUnit.HOURS.toMicros(1);

    /** Fails for a change that would erase a history unasked, alter it by itself, or leave it without its source. */
    void requireUnharmedBy(CatalogChange change) {
        String altered = switch (change.getChangeCase()) {
            case TRUNCATE_TABLE -> change.getTruncateTable();
            case CREATE_LIKE -> change.getCreateLike().getName();
            case ADD_COLUMN -> change.getAddColumn().getTable();
            case ALTER_TABLE -> change.getAlterTable().getTable();
            case CREATE_SAMPLE -> change.getCreateSample().getTable();
            case DROP_SAMPLE -> change.getDropSample().getTable();
            default -> "";
        };
        var _ = store.catalog().table(altered).map(Catalog.Table::requireNoHistory);
        if (change.hasDropTable()) {
            store.catalog().requireDropSparesHistories(change.getDropTable(), false);
        } else if (change.hasDropTableAndViews()) {
            store.catalog().requireDropSparesHistories(change.getDropTableAndViews(), true);
        }
    }

    /** Gives the source, unless a history cannot be kept of it like this. */
    Catalog.Table requireMayStart(TableHistory asked) {
        Catalog.Table source = requireSource(asked);
        store.catalog().historyOf(source.name()).ifPresent(other -> {
            throw SqlState.DUPLICATE_OBJECT.error(
                    "table \"%s\" already has the history \"%s\"".formatted(source.name(), other.name()));
        });
        return source;
    }

    private Catalog.Table requireSource(TableHistory asked) {
        Catalog.Table source = store.catalog().requireTable(asked.getSource()).requireNoHistory();
        if (TemporaryName.is(source.name()) || Restores.isUnfinished(source)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error("a temporary table cannot have a history");
        } else if (asked.getEveryMicros() <= 0 || asked.getKeepMicros() < asked.getEveryMicros()) {
            throw SqlState.INVALID_PARAMETER_VALUE.error("keep must be at least as long as every");
        } else if (new KeptTimes(asked).periodsKept() > KeptTimes.MAX_TIMES) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "a history can have at most " + KeptTimes.MAX_TIMES + " times",
                    "Pass a longer every, or a shorter keep.");
        }
        var _ = new KeptTimes(asked).rate();
        var _ = HistoryColumns.of(source.descriptor());
        return source;
    }

    /**
     * The new table as a history. It is sampled by the source's key, which hashes as it does there, so all its rows are in the sample at its
     * rate. It gets the source's smaller rates too.
     */
    TableDescriptor.Builder started(TableDescriptor table, TableHistory asked, long nowMicros) {
        Catalog.Table source = requireSource(asked);
        Rate rate = new KeptTimes(asked).rate();
        TableDescriptor history = table.toBuilder()
                .setSchema(withTimestamps(HistoryColumns.of(source.descriptor())))
                .setHistory(scheduled(TableHistory.getDefaultInstance(), asked, nowMicros)
                        .setVersion(store.nextVersion()))
                .build();
        var by = Sampling.of(
                Messages.schema(history.getSchema()), source.schema().keyNames());
        List<Sample> samples = Stream.concat(
                        source.sampleRates().stream()
                                .filter(smaller -> smaller.compareTo(rate) < 0)
                                .limit(SampleBands.MAX_SAMPLES - 1),
                        Stream.of(rate))
                .map(each -> new Sample(by, each))
                .toList();
        return SampleBands.rebuilt(Messages.withSamples(history, samples), store::nextId).toBuilder();
    }

    /** One that starts or resumes is due at once, unless the period has a time. With two, a total by period would count most rows twice. */
    private static TableHistory.Builder scheduled(TableHistory before, TableHistory asked, long nowMicros) {
        var next = new KeptTimes(asked);
        long date = dateOf(asked, nowMicros);
        long lastKept = new KeptTimes(before).at(Long.MAX_VALUE).last();
        long dueAt = before.getSource().isEmpty()
                ? Math.max(date, lastKept == 0 ? 0 : next.periodOf(lastKept) + asked.getEveryMicros())
                : before.getDueAt() <= date || before.getEveryMicros() == asked.getEveryMicros()
                        ? before.getDueAt()
                        : next.periodOf(date) + asked.getEveryMicros();
        return before.toBuilder()
                .setSource(asked.getSource())
                .clearFormerSource()
                .setRate(next.rate().toString())
                .setEveryMicros(asked.getEveryMicros())
                .setKeepMicros(asked.getKeepMicros())
                .setDueAt(dueAt);
    }

    private static long dateOf(TableHistory asked, long nowMicros) {
        return asked.getDueAt() == 0 ? nowMicros : asked.getDueAt();
    }

    private boolean isUpgraded() {
        return Gate.HISTORY_RECORDS.isOpenAt(store.catalog().clusterVersion());
    }

    private SchemaDescriptor withTimestamps(SchemaDescriptor history) {
        return isUpgraded() ? HistoryColumns.withTimestamps(history) : history;
    }

    void apply(ChangeHistory change, long nowMicros) {
        Catalog.Table table = store.catalog()
                .table(change.getTableId())
                .filter(Catalog.Table::isHistory)
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.error("the history has been dropped"));
        switch (change.getChangeCase()) {
            case SCHEDULE -> {
                if (change.getSchedule().getSource().isEmpty()) {
                    put(table.descriptor(), stopped(withMissed(table, dateOf(change.getSchedule(), nowMicros))));
                } else {
                    schedule(table, change.getSchedule(), nowMicros);
                }
            }
            case BEGIN -> putFollowing(table, begun(table, change.getBegin()), nowMicros);
            case FINISH -> putFollowing(table, finished(table, change.getFinish(), nowMicros), nowMicros);
            case CHANGE_NOT_SET -> throw SqlState.FEATURE_NOT_SUPPORTED.error("unknown change to a history");
        }
    }

    private TableHistory.Builder stopped(TableHistory.Builder history) {
        return KeptTimes.stop(history, store.catalog().clusterVersion());
    }

    private void schedule(Catalog.Table table, TableHistory asked, long nowMicros) {
        KeptTimes kept = KeptTimes.of(table);
        Catalog.Table source =
                kept.history().getSource().equals(asked.getSource()) ? requireSource(asked) : requireMayStart(asked);
        String own = kept.isStopped()
                ? kept.history().getFormerSource()
                : kept.history().getSource();
        if (!own.isEmpty() && !own.equals(source.name())) {
            throw SqlState.DUPLICATE_TABLE.error(
                    "\"%s\" is the history of \"%s\"".formatted(table.name(), own), "Rename it first.");
        } else if (!kept.rate().equals(new KeptTimes(asked).rate())) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "history \"%s\" has the rate %s, which cannot change".formatted(table.name(), kept.rate()),
                    "To begin another, stop it and rename it.");
        } else if (kept.isStopped()) {
            HistoryColumns.requireSameMeanings(table.descriptor(), source.descriptor());
        }
        putFollowing(table, scheduled(kept.history(), asked, nowMicros), nowMicros);
    }

    /** The source's history, if it has one, as it must be once the source is like this. Fails as {@link HistoryColumns#following} does. */
    Optional<TableDescriptor> following(TableDescriptor source, List<Integer> cascading, long nowMicros) {
        return store.catalog()
                .historyOf(source.getName())
                .map(history -> following(history.descriptor(), source, cascading, nowMicros));
    }

    private TableDescriptor following(
            TableDescriptor history, TableDescriptor source, List<Integer> cascading, long nowMicros) {
        TableDescriptor.Builder next = HistoryColumns.following(history, source, cascading).toBuilder();
        next.setSchema(withTimestamps(next.getSchema()));
        if (next.getSchema().equals(history.getSchema())) {
            return history;
        }
        if (!Messages.schema(next.getSchema())
                .unsampledCells()
                .equals(Messages.schema(history.getSchema()).unsampledCells())) {
            next.setUnsampledChangedMicros(nowMicros);
        }
        return next.setAlteredVersion(store.nextVersion()).build();
    }

    /** Whatever has happened to the source, no row is copied from it, or shown, unless its columns fit. */
    private void putFollowing(Catalog.Table table, TableHistory.Builder history, long nowMicros) {
        TableDescriptor source =
                store.catalog().requireTable(history.getSource()).descriptor();
        put(
                following(table.descriptor().toBuilder().setHistory(history).build(), source, List.of(), nowMicros),
                history);
    }

    private static TableHistory.Builder withMissed(Catalog.Table table, long micros) {
        KeptTimes kept = KeptTimes.of(table);
        return kept.history().toBuilder()
                .clearMissed()
                .addAllMissed(kept.missedBy(micros))
                .setDueAt(Math.max(kept.history().getDueAt(), kept.periodOf(micros)));
    }

    /** The source is pinned already. If its name still means it, the pin is from before any truncation. */
    private TableHistory.Builder begun(Catalog.Table table, ChangeHistory.Begin begin) {
        KeptTimes kept = KeptTimes.of(table);
        TableHistory before = kept.history();
        long asOf = begin.getAsOf();
        boolean goesBack = begin.getWatermark() != 0 && kept.isAheadOf(asOf);
        if (begin.getVersion() != before.getVersion()
                || !kept.isDue(asOf)
                || (!goesBack && asOf < Math.max(before.getDueAt(), kept.latest() + 1))
                || store.catalog().table(before.getSource()).stream()
                        .noneMatch(source -> source.id() == begin.getSourceId())) {
            throw overtaken(table);
        }
        return (goesBack ? setBack(kept, asOf) : withMissed(table, asOf))
                .setCopy(TableHistory.Copy.newBuilder()
                        .setAsOf(asOf)
                        .setWatermark(begin.getWatermark())
                        .setGatewayId(begin.getGatewayId())
                        .setFollowsAbandoned(before.hasCopy())
                        .setForcedTablets(table.descriptor().getAbandonedTabletIdsCount()));
    }

    /** For a copy once a wrong date has been put right. Its rows go before those of later dates, so reads must leave a gap there. */
    private static TableHistory.Builder setBack(KeptTimes kept, long asOf) {
        TableHistory.Builder history = kept.history().toBuilder()
                .setDueAt(kept.periodOf(asOf))
                .clearMissed()
                .addAllMissed(kept.missedBy(asOf).stream()
                        .filter(due -> due < kept.periodOf(asOf))
                        .toList());
        for (Time.Builder time : history.getTimesBuilderList()) {
            if (time.getAsOf() > asOf && time.setFollowsAbandoned(true).getExpiredAt() == 0) {
                break;
            }
        }
        return history;
    }

    /** The one step that shows a time, and hides those that expire with it. */
    private TableHistory.Builder finished(Catalog.Table table, ChangeHistory.Finish finish, long nowMicros) {
        KeptTimes kept = KeptTimes.of(table);
        TableHistory.Copy copy = kept.history().getCopy();
        if (kept.isStopped()
                || !kept.history().hasCopy()
                || copy.getAsOf() != finish.getAsOf()
                || copy.getForcedTablets() != table.descriptor().getAbandonedTabletIdsCount()) {
            throw overtaken(table);
        }
        long keptAt = Math.max(Math.max(nowMicros, finish.getWrittenAt()), kept.changedAt()) + 1;
        TableHistory.Builder next = kept.history().toBuilder()
                .clearCopy()
                .clearTimes()
                .setDueAt(kept.freePeriodAfter(copy.getAsOf()))
                .clearLimits()
                .addAllLimits(new KeptLimits(table).with(finish.getLimits(), copy.getAsOf()));

        List<Time> listed = new ArrayList<>();
        for (Time time : kept.history().getTimesList()) {
            if (time.getExpiredAt() == 0 || keptAt - time.getExpiredAt() < LISTED_AFTER_EXPIRY_MICROS) {
                listed.add(time);
            } else if (isUpgraded()) {
                next.setListedSince(Math.max(next.getListedSince(), time.getExpiredAt()));
            }
        }
        listed.add(Time.newBuilder()
                .setAsOf(copy.getAsOf())
                .setWatermark(copy.getWatermark())
                .setRows(finish.getRows())
                .setUnsampledCells(finish.getUnsampledCells())
                .setHasCommitTimestamps(finish.getHasCommitTimestamps())
                .setKeptAt(keptAt)
                .setFollowsAbandoned(copy.getFollowsAbandoned())
                .build());
        listed.sort(Comparator.comparingLong(Time::getAsOf));
        next.addAllTimes(listed).getTimesBuilderList().stream()
                .filter(time -> time.getExpiredAt() == 0)
                .limit(new KeptTimes(next.build()).expiredCount())
                .toList()
                .forEach(time -> time.setExpiredAt(keptAt));
        return next;
    }

    private static RuntimeException overtaken(Catalog.Table table) {
        return SqlState.SERIALIZATION_FAILURE.error(
                "history \"" + table.name() + "\" or its source has changed while a time was being copied");
    }

    /** A history follows its source's name. A stopped one that is renamed itself has been set aside, and is no longer that table's. */
    void followRename(String name, String newName) {
        store.catalog()
                .historyOf(name)
                .ifPresent(table -> put(
                        table.descriptor(),
                        KeptTimes.of(table).history().toBuilder().setSource(newName)));
        store.catalog()
                .table(newName)
                .filter(Catalog.Table::isHistory)
                .ifPresent(table -> put(
                        table.descriptor(),
                        KeptTimes.of(table).history().toBuilder().clearFormerSource()));
    }

    /** A history that returns to service is stopped if its source has got another meanwhile. */
    TableDescriptor withoutRival(TableDescriptor kept) {
        TableHistory history = kept.getHistory();
        return history.getSource().isEmpty()
                        || store.catalog().historyOf(history.getSource()).isEmpty()
                ? kept
                : kept.toBuilder()
                        .setHistory(stamped(history, stopped(history.toBuilder())))
                        .build();
    }

    private TableHistory.Builder stamped(TableHistory before, TableHistory.Builder after) {
        boolean isRescheduled = !after.getSource().equals(before.getSource())
                || after.getEveryMicros() != before.getEveryMicros()
                || after.getKeepMicros() != before.getKeepMicros();
        if (isRescheduled && isUpgraded()) {
            after.setScheduledVersion(store.nextVersion());
        }
        return after.setVersion(store.nextVersion());
    }

    private void put(TableDescriptor table, TableHistory.Builder history) {
        TableHistory before =
                store.catalog().table(table.getId()).orElseThrow().descriptor().getHistory();
        if (!history.build().equals(before)) {
            store.put(table.toBuilder().setHistory(stamped(before, history)).build());
        }
    }
}
