package io.minitable.control.state;

import io.minitable.core.CellSet;
import io.minitable.core.Column;
import io.minitable.core.HashBand;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.SampleOfTable;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import io.minitable.rpc.cluster.Catalog;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/**
 * Keeps a table's bands in step with its samples. The bands of each sampling cover its largest rate; a smaller rate is a filter on
 * them, and a larger one is one more band.
 */
final class SampleBands {
    static final int MAX_SAMPLES = 16;

    private SampleBands() {}

    /** The sample that a command names. */
    static Sample named(SampleOfTable request, Catalog catalog) {
        TableSchema schema = catalog.requireTable(request.getTable()).schema();
        return new Sample(Sampling.of(schema, request.getByList()), Rate.parse(request.getRate()));
    }

    /** Estimates group a sample's rows by their sites. */
    static void requireHashedColumnsSampled(Sample sample, TableSchema schema) {
        for (int position : sample.by().columns()) {
            Column column = schema.columns().get(position);
            if (column.unsampled() && !column.dropped()) {
                throw SqlState.INVALID_PARAMETER_VALUE.error(
                        "column \"%s\" cannot be unsampled in a table that has a sample of %s"
                                .formatted(column.name(), sample.describe(schema)),
                        "A sample by a column needs that column.");
            }
        }
    }

    static TableDescriptor with(TableDescriptor table, Sample sample, LongSupplier ids) {
        List<Sample> samples = new ArrayList<>(Messages.samples(table));
        if (!samples.contains(sample) && samples.size() >= MAX_SAMPLES) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "a table can have at most " + MAX_SAMPLES + " samples",
                    "Any rate below the largest sample can be read without a sample of its own.");
        }
        samples.add(sample);
        TableDescriptor.Builder changed = Messages.withSamples(table, samples).toBuilder();
        List<HashBand> before = table.getBandsList().stream()
                .map(band -> Messages.band(band.getHashes()))
                .takeWhile(band -> band.by().compareTo(sample.by()) <= 0)
                .toList();
        if (before.isEmpty() || !before.getLast().by().equals(sample.by())) {
            changed.addBands(before.size(), band(sample.hashes(), ids));
        } else if (Long.compareUnsigned(before.getLast().last(), sample.rate().lastHash()) < 0) {
            changed.addBands(
                    before.size(),
                    band(
                            new HashBand(
                                    sample.by(),
                                    before.getLast().last() + 1,
                                    sample.rate().lastHash()),
                            ids));
        }
        return changed.build();
    }

    static TableDescriptor without(TableDescriptor table, Sample sample) {
        if (!Messages.samples(table).contains(sample)) {
            String by = sample.by().isRows() ? "" : " by " + sample.by().describe(Messages.schema(table.getSchema()));
            throw SqlState.UNDEFINED_OBJECT.error(
                    "table \"" + table.getName() + "\" has no " + sample.rate() + " sample" + by,
                    "minitable.samples lists the samples that there are.");
        }
        return keeping(table, other -> !other.equals(sample));
    }

    /** Drops the samples by columns that the table no longer has. */
    static TableDescriptor fitted(TableDescriptor table) {
        return keeping(table, sample -> sample.by().isRows() || sample.by().fits(Messages.schema(table.getSchema())));
    }

    /** Drops the other samples, and the bands that none of these reads. One that is still read in part stays whole. */
    private static TableDescriptor keeping(TableDescriptor table, Predicate<Sample> stays) {
        List<Sample> samples = Messages.samples(table).stream().filter(stays).toList();
        TableDescriptor.Builder changed =
                Messages.withSamples(table, samples).toBuilder().clearBands();
        for (BandDescriptor band : table.getBandsList()) {
            if (samples.stream().map(Sample::hashes).anyMatch(Messages.band(band.getHashes())::overlaps)) {
                changed.addBands(band);
            }
        }
        return changed.build();
    }

    /** Has the other's samples, and keeps the bands that they read. */
    static TableDescriptor withSamplesOf(TableDescriptor table, TableDescriptor other, LongSupplier ids) {
        List<Sample> wanted = Messages.samples(other);
        return withAll(keeping(table, wanted::contains), wanted, ids).toBuilder()
                .setSamplesVersion(other.getSamplesVersion())
                .build();
    }

    /** Empty bands with new ids, one for each sample, so that they are built again from the source. */
    static TableDescriptor rebuilt(TableDescriptor table, LongSupplier ids) {
        return withAll(table.toBuilder().clearBands().build(), Messages.samples(table), ids);
    }

    private static TableDescriptor withAll(TableDescriptor table, List<Sample> samples, LongSupplier ids) {
        TableDescriptor changed = table;
        for (Sample sample : new TreeSet<>(samples)) {
            changed = with(changed, sample, ids);
        }
        return changed;
    }

    /** Empty shards with new ids, and the same boundaries and servers. */
    static TableDescriptor withNewShards(TableDescriptor old, LongSupplier ids) {
        TableDescriptor.Builder table = old.toBuilder().clearShards();
        CellSet unsampled = Messages.schema(old.getSchema()).unsampledCells();
        for (ShardDescriptor shard : old.getShardsList()) {
            if (!shard.getBuilding()) {
                table.addShards(shard.toBuilder().setId(ids.getAsLong()).setUnsampledCells(unsampled.bits()));
            }
        }
        return table.build();
    }

    private static BandDescriptor band(HashBand hashes, LongSupplier ids) {
        return BandDescriptor.newBuilder()
                .setId(ids.getAsLong())
                .setHashes(Messages.of(hashes))
                .build();
    }
}
