package io.minitable.control.state;

import io.minitable.core.HashBand;
import io.minitable.core.Rate;
import io.minitable.core.SqlState;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.HashSpan;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.rpc.Messages;
import java.util.List;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * Keeps a table's bands in step with its sample rates. The bands cover the largest rate; a smaller rate is a filter on
 * them, and a larger one is one more band.
 */
final class SampleBands {
    static final int MAX_RATES = 16;

    private SampleBands() {}

    static TableDescriptor withRate(TableDescriptor table, Rate rate, LongSupplier ids) {
        SortedSet<Rate> rates = rates(table);
        if (rates.add(rate) && rates.size() > MAX_RATES) {
            throw SqlState.LIMIT_EXCEEDED.error(
                    "a table can have at most " + MAX_RATES + " samples",
                    "Any rate below the largest sample can be read without a sample of its own.");
        }
        TableDescriptor.Builder changed = withRates(table, rates);
        List<BandDescriptor> bands = table.getBandsList();
        if (bands.isEmpty()) {
            changed.addBands(band(Messages.of(rate.hashes()), ids));
        } else if (Long.compareUnsigned(bands.getLast().getHashes().getLast(), rate.lastHash()) < 0) {
            long first = bands.getLast().getHashes().getLast() + 1;
            changed.addBands(band(Messages.of(new HashBand(first, rate.lastHash())), ids));
        }
        return changed.build();
    }

    /** Drops the bands that no remaining rate reads. One that is still read in part stays whole. */
    static TableDescriptor withoutRate(TableDescriptor table, Rate rate) {
        SortedSet<Rate> rates = rates(table);
        if (!rates.remove(rate)) {
            throw SqlState.UNDEFINED_OBJECT.error(
                    "table \"" + table.getName() + "\" has no " + rate + " sample",
                    "minitable.samples lists the samples that there are.");
        }
        TableDescriptor.Builder changed = withRates(table, rates).clearBands();
        for (BandDescriptor band : table.getBandsList()) {
            if (!rates.isEmpty()
                    && rates.last().hashes().contains(band.getHashes().getFirst())) {
                changed.addBands(band);
            }
        }
        return changed.build();
    }

    /** Has the other's rates, and keeps the bands that they read. */
    static TableDescriptor withRatesOf(TableDescriptor table, TableDescriptor other, LongSupplier ids) {
        SortedSet<Rate> wanted = rates(other);
        TableDescriptor changed = table;
        for (Rate rate : rates(table)) {
            changed = wanted.contains(rate) ? changed : withoutRate(changed, rate);
        }
        for (Rate rate : wanted) {
            changed = withRate(changed, rate, ids);
        }
        return changed.toBuilder().setSamplesVersion(other.getSamplesVersion()).build();
    }

    /** Empty bands with new ids, one for each rate, so that the samples are built again from the source. */
    static TableDescriptor rebuilt(TableDescriptor table, LongSupplier ids) {
        TableDescriptor rebuilt = table.toBuilder().clearBands().build();
        for (Rate rate : rates(table)) {
            rebuilt = withRate(rebuilt, rate, ids);
        }
        return rebuilt;
    }

    /** Empty shards with new ids, and the same boundaries and servers. */
    static TableDescriptor withNewShards(TableDescriptor old, LongSupplier ids) {
        TableDescriptor.Builder table = old.toBuilder().clearShards();
        for (ShardDescriptor shard : old.getShardsList()) {
            if (!shard.getBuilding()) {
                table.addShards(shard.toBuilder().setId(ids.getAsLong()));
            }
        }
        return table.build();
    }

    private static BandDescriptor band(HashSpan hashes, LongSupplier ids) {
        return BandDescriptor.newBuilder()
                .setId(ids.getAsLong())
                .setHashes(hashes)
                .build();
    }

    private static SortedSet<Rate> rates(TableDescriptor table) {
        return table.getSampleRatesList().stream().map(Rate::parse).collect(Collectors.toCollection(TreeSet::new));
    }

    private static TableDescriptor.Builder withRates(TableDescriptor table, SortedSet<Rate> rates) {
        return table.toBuilder()
                .clearSampleRates()
                .addAllSampleRates(rates.stream().map(Rate::toString).toList());
    }
}
