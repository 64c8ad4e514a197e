package io.minitable.rpc.cluster;

import io.minitable.core.CellSet;
import io.minitable.core.ClusterVersion;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.CatalogState;
import io.minitable.protocol.DecidedCommit;
import io.minitable.protocol.Dismissal;
import io.minitable.protocol.KeptTable;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.Skipped;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.ViewDescriptor;
import io.minitable.rpc.Messages;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;

/** One version of the catalog, indexed for look-up. Immutable. */
public final class Catalog {
    public static final Catalog EMPTY = new Catalog(CatalogState.getDefaultInstance());

    private final CatalogState state;
    private final Map<Long, Table> byId = new LinkedHashMap<>();
    private final Map<String, Table> byName = new HashMap<>();
    private final Views views;

    /** A table's descriptor, with its schema decoded. */
    public record Table(TableDescriptor descriptor, TableSchema schema) {
        public static Table of(TableDescriptor descriptor) {
            return new Table(descriptor, Messages.schema(descriptor.getSchema()));
        }

        public long id() {
            return descriptor.getId();
        }

        public String name() {
            return descriptor.getName();
        }

        /** The timestamp from which it and all its columns have had their names. */
        public long startMicros() {
            long start = descriptor.getRenamedMicros();
            for (long ofColumn : descriptor.getColumnsRenamedMicrosMap().values()) {
                start = Math.max(start, ofColumn);
            }
            return start;
        }

        /** The cells that the samples lack now: those of the unsampled columns, and of any that a serving shard has yet to get back. */
        public CellSet cellsNotInSamples() {
            CellSet cells = schema.unsampledCells();
            for (ShardDescriptor shard : descriptor.getShardsList()) {
                if (!shard.getBuilding() && !shard.getUnsampledCells().isEmpty()) {
                    cells = cells.union(Messages.unsampledCells(shard));
                }
            }
            return cells;
        }

        /** The cells that no shard wants, not even one that is being built or replaced. */
        public CellSet cellsInNoShard() {
            return descriptor.getShardsList().stream()
                    .map(Messages::unsampledCells)
                    .distinct()
                    .reduce(schema.unsampledCells(), CellSet::intersection);
        }

        /** Whether its rows are another table's sample at past times. See {@link KeptTimes}. */
        public boolean isHistory() {
            return descriptor.hasHistory();
        }

        /** Fails with 42809 if it is a history, whose rows, columns and samples no user changes. */
        public Table requireNoHistory() {
            if (isHistory()) {
                throw KeptTimes.readOnly(name());
            }
            return this;
        }

        /** All its samples, ready or not: those of rows, and then those of each other sampling, smallest first. */
        public List<Sample> samples() {
            return Messages.samples(descriptor);
        }

        /** The rates of one sampling's samples, ready or not, smallest first. */
        public List<Rate> sampleRates(Sampling by) {
            return samples().stream()
                    .filter(sample -> sample.by().equals(by))
                    .map(Sample::rate)
                    .toList();
        }

        /** The rates of its row samples, ready or not, smallest first. */
        public List<Rate> sampleRates() {
            return descriptor.getSampleRatesList().stream().map(Rate::parse).toList();
        }
    }

    public Catalog(CatalogState state) {
        this(state, Table::of);
    }

    private Catalog(CatalogState state, Function<TableDescriptor, Table> decoder) {
        this.state = state;
        this.views = new Views(state.getViewsList());
        for (TableDescriptor descriptor : state.getTablesList()) {
            Table table = decoder.apply(descriptor);
            byId.put(table.id(), table);
            byName.put(table.name(), table);
        }
    }

    /**
     * A later version, which shares this one's objects for the tables and views that have not changed. So an old version that a cursor or a
     * block still holds takes little room, and what was planned on a table's schema stays good while that does.
     */
    public Catalog followedBy(CatalogState later) {
        CatalogState.Builder shared = later.toBuilder().clearTables().clearViews();
        for (TableDescriptor table : later.getTablesList()) {
            shared.addTables(table(table.getId())
                    .map(Table::descriptor)
                    .filter(table::equals)
                    .orElse(table));
        }
        for (ViewDescriptor view : later.getViewsList()) {
            shared.addViews(views.named(view.getName()).filter(view::equals).orElse(view));
        }
        return new Catalog(
                shared.build(),
                descriptor -> table(descriptor.getId())
                        .filter(known -> known.descriptor().getSchema().equals(descriptor.getSchema()))
                        .map(known -> new Table(descriptor, known.schema()))
                        .orElseGet(() -> Table.of(descriptor)));
    }

    /** Those of its tables, views and functions. */
    public Stream<String> relationNames() {
        return Stream.concat(byName.keySet().stream(), views.all().stream().map(ViewDescriptor::getName));
    }

    /** The timestamp from which all its names have had their meanings, or have had none. It may lie a few seconds ahead. */
    public long startMicros() {
        return Stream.of(
                        tables().stream().mapToLong(Table::startMicros),
                        views.all().stream().mapToLong(ViewDescriptor::getStartMicros),
                        state.getCommitsList().stream().mapToLong(DecidedCommit::getTimestamp))
                .flatMapToLong(Function.identity())
                .max()
                .orElse(0);
    }

    /** Whether the table has been dropped, truncated or renamed since it was like this, even if it has got that name back. */
    public boolean hasEnded(Table earlier) {
        return table(earlier.id())
                .filter(now -> now.name().equals(earlier.name())
                        && now.descriptor().getRenamedMicros()
                                == earlier.descriptor().getRenamedMicros())
                .isEmpty();
    }

    /** Whether the view has been dropped, replaced or renamed since it was like this, even if it has got that name back. */
    public boolean hasEnded(ViewDescriptor earlier) {
        return views.named(earlier.getName())
                .filter(now -> Views.identityOf(now).equals(Views.identityOf(earlier))
                        && now.getStartMicros() == earlier.getStartMicros())
                .isEmpty();
    }

    public CatalogState state() {
        return state;
    }

    public ClusterVersion clusterVersion() {
        return Versions.active(state.getClusterVersion());
    }

    public long version() {
        return state.getVersion();
    }

    public Collection<Table> tables() {
        return Collections.unmodifiableCollection(byId.values());
    }

    public Optional<Table> table(long id) {
        return Optional.ofNullable(byId.get(id));
    }

    public Optional<Table> table(String name) {
        return Optional.ofNullable(byName.get(name));
    }

    /** The history that is being kept of the table with this name. */
    public Optional<Table> historyOf(String source) {
        return tables().stream()
                .filter(table -> table.isHistory()
                        && table.descriptor().getHistory().getSource().equals(source))
                .findFirst();
    }

    /** Fails with 2BP01 if the table has a history, which must be dropped first, or is one and the drop does not cascade. */
    public void requireDropSparesHistories(String name, boolean cascades) {
        historyOf(name).ifPresent(history -> {
            throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                    "cannot drop table %s because history %s depends on it".formatted(name, history.name()),
                    "Use DROP ... CASCADE to erase the history too, or CALL minitable.stop_history first to spare it.");
        });
        if (!cascades && table(name).filter(Table::isHistory).isPresent()) {
            throw SqlState.DEPENDENT_OBJECTS_EXIST.error(
                    "cannot drop history " + name + ", because its kept times cannot be computed again",
                    "Use DROP ... CASCADE to erase them.");
        }
    }

    public Optional<Dismissal> dismissalOf(long nodeId) {
        return state.getDismissalsList().stream()
                .filter(dismissal -> dismissal.getNodeId() == nodeId)
                .findAny();
    }

    /** Whether a table or a view has the name. */
    public boolean hasRelation(String name) {
        return table(name).isPresent() || views.named(name).isPresent();
    }

    public Views views() {
        return views;
    }

    public Table requireTable(String name) {
        if (views.named(name).isPresent()) {
            throw SqlState.WRONG_OBJECT_TYPE.error("\"" + name + "\" is not a table", "It is a view.");
        }
        return table(name)
                .orElseThrow(() -> SqlState.UNDEFINED_TABLE.error("relation \"" + name + "\" does not exist"));
    }

    /** Whether the version is this one, an earlier one of the same history, or a forgotten one that has been recalled. */
    public boolean accountsFor(long version) {
        return (version <= version()
                        && !isAmong(version, state.getSkippedVersionsList())
                        && !isAmong(version, state.getRecentVersionGapsList()))
                || state.getRecalledVersionsList().contains(version);
    }

    /** Whether the id of a table or a shard is of this history. Any other is newer, or one that it has forgotten. */
    public boolean gaveOut(long id) {
        return id < state.getNextId() && !isForgotten(id);
    }

    /** Whether the id can only have been given out by a history that the controllers have forgotten. */
    public boolean isForgotten(long id) {
        return isAmong(id, state.getSkippedIdsList()) || isAmong(id, state.getRecentIdGapsList());
    }

    /** Whether the controllers may have gone back in time since they gave out the id. */
    public boolean mayHaveGoneBackSince(long id) {
        return state.getSkippedIdsList().stream().anyMatch(span -> span.getFrom() > id);
    }

    public Optional<KeptTable> keptTable(long id) {
        return state.getKeptTablesList().stream()
                .filter(kept -> kept.getTable().getId() == id)
                .findAny();
    }

    /** A table that is in service, or may be recovered. */
    public Optional<TableDescriptor> liveOrKept(long id) {
        return table(id).map(Table::descriptor).or(() -> keptTable(id).map(KeptTable::getTable));
    }

    public KeptTable requireKeptTable(long id) {
        return keptTable(id)
                .orElseThrow(() -> SqlState.UNDEFINED_OBJECT.error(
                        "no forgotten table with the id " + id + " is known", "minitable.kept_data lists them."));
    }

    /** Whether the files of a shard have to be kept, because nobody can say that they were meant to go. */
    public boolean keepsShard(long id) {
        return isForgotten(id)
                || state.getKeptTablesList().stream()
                        .flatMap(kept -> kept.getTable().getShardsList().stream())
                        .anyMatch(shard -> shard.getId() == id);
    }

    private static boolean isAmong(long number, List<Skipped> skipped) {
        return skipped.stream().anyMatch(span -> span.getFrom() <= number && number < span.getTo());
    }
}
