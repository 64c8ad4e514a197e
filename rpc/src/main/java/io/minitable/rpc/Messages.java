package io.minitable.rpc;

import com.google.protobuf.ByteString;
import io.minitable.core.CellSet;
import io.minitable.core.Cells;
import io.minitable.core.ClusterVersion;
import io.minitable.core.Collation;
import io.minitable.core.Column;
import io.minitable.core.ColumnType;
import io.minitable.core.Expiry;
import io.minitable.core.Generation;
import io.minitable.core.HashBand;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.Rate;
import io.minitable.core.Sample;
import io.minitable.core.Sampling;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.protocol.BandDescriptor;
import io.minitable.protocol.ColumnDescriptor;
import io.minitable.protocol.ExpiryRule;
import io.minitable.protocol.Failure;
import io.minitable.protocol.HashSpan;
import io.minitable.protocol.KeySpan;
import io.minitable.protocol.NodeRef;
import io.minitable.protocol.SamplingDescriptor;
import io.minitable.protocol.SchemaDescriptor;
import io.minitable.protocol.ShardDescriptor;
import io.minitable.protocol.TableDescriptor;
import io.minitable.protocol.TabletRoute;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Converts the core values to messages and back. */
public final class Messages {
    private Messages() {}

    public static KeySpan of(KeyRange range) {
        return KeySpan.newBuilder()
                .setStart(range.start().toByteString())
                .setEnd(range.end().toByteString())
                .build();
    }

    public static KeyRange range(KeySpan span) {
        return new KeyRange(Key.from(span.getStart()), Key.from(span.getEnd()));
    }

    public static HashSpan of(HashBand band) {
        HashSpan.Builder span = HashSpan.newBuilder().setFirst(band.first()).setLast(band.last());
        return (band.by().isRows() ? span : span.setBy(of(band.by()))).build();
    }

    public static HashBand band(HashSpan span) {
        return new HashBand(sampling(span.getBy()), span.getFirst(), span.getLast());
    }

    /** As {@link HashBand#extents}. */
    public static List<HashBand> extents(List<BandDescriptor> bands) {
        return HashBand.extents(
                bands.stream().map(band -> band(band.getHashes())).toList());
    }

    public static SamplingDescriptor of(Sampling by) {
        SamplingDescriptor.Builder message = SamplingDescriptor.newBuilder();
        for (Sampling.Part part : by.parts()) {
            SamplingDescriptor.Part.Builder added = message.addPartsBuilder().setColumn(part.column());
            switch (part) {
                case Sampling.KeyPart inKey -> added.setKeyIndex(inKey.keyIndex());
                case Sampling.GeneratedPart generated ->
                    added.getGeneratedBuilder()
                            .setType(ofKeyType(generated.type()))
                            .setSql(generated.generation().sql())
                            .setVersion(storedVersion(generated.generation()))
                            .addAllKeyNames(generated.generation().keyNames())
                            .addAllKeyTypes(generated.keyTypes().stream()
                                    .map(Messages::ofKeyType)
                                    .toList());
            }
        }
        return message.build();
    }

    private static SamplingDescriptor.Type ofKeyType(ColumnType type) {
        return SamplingDescriptor.Type.newBuilder()
                .setKind(type.kind().name())
                .setPrecision(type.precision())
                .build();
    }

    private static ColumnType keyType(SamplingDescriptor.Type type) {
        return new ColumnType(ColumnType.Kind.valueOf(type.getKind()), type.getPrecision(), 0, null);
    }

    private static Sampling.Part part(SamplingDescriptor.Part part) {
        SamplingDescriptor.Generated generated = part.getGenerated();
        return part.hasGenerated()
                ? new Sampling.GeneratedPart(
                        part.getColumn(),
                        keyType(generated.getType()),
                        new Generation(
                                generated.getSql(),
                                generated.getKeyNamesList(),
                                ClusterVersion.stored(generated.getVersion())),
                        generated.getKeyTypesList().stream()
                                .map(Messages::keyType)
                                .toList())
                : new Sampling.KeyPart(part.getColumn(), part.getKeyIndex());
    }

    public static Sampling sampling(SamplingDescriptor by) {
        return by.getPartsCount() == 0
                ? Sampling.ROWS
                : new Sampling(by.getPartsList().stream().map(Messages::part).toList());
    }

    /** All the samples that were asked of a table, in their order. */
    public static List<Sample> samples(TableDescriptor table) {
        return Stream.concat(
                        table.getSampleRatesList().stream().map(rate -> Sample.ofRows(Rate.parse(rate))),
                        table.getSiteSamplesList().stream()
                                .map(sample -> new Sample(sampling(sample.getBy()), Rate.parse(sample.getRate()))))
                .toList();
    }

    /** The table with these samples in place of its own. Its bands stay as they are. */
    public static TableDescriptor withSamples(TableDescriptor table, Collection<Sample> samples) {
        TableDescriptor.Builder changed = table.toBuilder().clearSampleRates().clearSiteSamples();
        for (Sample sample : new TreeSet<>(samples)) {
            if (sample.by().isRows()) {
                changed.addSampleRates(sample.rate().toString());
            } else {
                changed.addSiteSamplesBuilder()
                        .setBy(of(sample.by()))
                        .setRate(sample.rate().toString());
            }
        }
        return changed.build();
    }

    /** The replica that the route names as its leader, if it names one. */
    public static Optional<NodeRef> leader(TabletRoute route) {
        return route.getReplicasList().stream()
                .filter(node -> node.getId() == route.getLeaderId())
                .findFirst();
    }

    public static SchemaDescriptor of(TableSchema schema) {
        SchemaDescriptor.Builder message = SchemaDescriptor.newBuilder()
                .addAllColumns(schema.columns().stream().map(Messages::of).toList())
                .addAllKeyColumns(schema.keyColumns());
        schema.expiry().map(Messages::of).ifPresent(message::setExpiry);
        return message.build();
    }

    public static ExpiryRule of(Expiry expiry) {
        return ExpiryRule.newBuilder()
                .setColumn(expiry.column())
                .setMonths(expiry.months())
                .setMicros(TimeUnit.MICROSECONDS.convert(expiry.time()))
                .setEveryMicros(TimeUnit.MICROSECONDS.convert(expiry.every()))
                .build();
    }

    private static Expiry expiry(ExpiryRule rule) {
        return new Expiry(
                rule.getColumn(),
                rule.getMonths(),
                Duration.of(rule.getMicros(), ChronoUnit.MICROS),
                Duration.of(rule.getEveryMicros(), ChronoUnit.MICROS));
    }

    public static CellSet unsampledCells(ShardDescriptor shard) {
        return new CellSet(shard.getUnsampledCells());
    }

    public static TableSchema schema(SchemaDescriptor schema) {
        return new TableSchema(
                schema.getColumnsList().stream().map(Messages::column).toList(),
                schema.getKeyColumnsList(),
                schema.hasExpiry() ? expiry(schema.getExpiry()) : null);
    }

    public static ColumnDescriptor of(Column column) {
        ColumnDescriptor.Builder message = ColumnDescriptor.newBuilder()
                .setName(column.name())
                .setKind(column.type().kind().name())
                .setPrecision(column.type().precision())
                .setScale(column.type().scale())
                .setNotNull(column.notNull())
                .setDropped(column.dropped())
                .setHidden(column.hidden())
                .setUnsampled(column.unsampled());
        if (column.type().elementKind() != null) {
            message.setElementKind(column.type().elementKind().name());
        }
        if (column.collation() != Collation.DEFAULT) {
            message.setCollation(column.collation().name());
        }
        if (column.defaultSql() != null) {
            message.setDefaultSql(column.defaultSql());
        }
        if (column.generation() != null) {
            message.setGeneratedSql(column.generation().sql())
                    .setGeneratedVersion(storedVersion(column.generation()))
                    .addAllGeneratedKeyNames(column.generation().keyNames());
        }
        if (column.defaultValue() != null) {
            message.setDefaultCell(ByteString.copyFrom(Cells.encode(column.defaultValue())));
        }
        return message.build();
    }

    public static Column column(ColumnDescriptor column) {
        ColumnType type = new ColumnType(
                ColumnType.Kind.valueOf(column.getKind()),
                column.getPrecision(),
                column.getScale(),
                column.getElementKind().isEmpty() ? null : ColumnType.Kind.valueOf(column.getElementKind()));
        byte[] cell = column.getDefaultCell().toByteArray();
        Object defaultValue = column.hasDefaultCell() ? Cells.decode(type, cell, 0, cell.length) : null;
        return new Column(
                column.getName(),
                type,
                column.getNotNull(),
                defaultValue,
                column.hasDefaultSql() ? column.getDefaultSql() : null,
                column.getDropped(),
                column.getHidden(),
                column.hasGeneratedSql()
                        ? new Generation(
                                column.getGeneratedSql(),
                                column.getGeneratedKeyNamesList(),
                                ClusterVersion.stored(column.getGeneratedVersion()))
                        : null,
                column.getCollation().isEmpty() ? Collation.DEFAULT : Collation.valueOf(column.getCollation()),
                column.getUnsampled());
    }

    public static Failure of(MinitableException error) {
        Failure.Builder failure =
                Failure.newBuilder().setSqlState(error.state().code()).setMessage(error.getMessage());
        if (error.hint() != null) {
            failure.setHint(error.hint());
        }
        if (error instanceof NotLeaderException notLeader) {
            failure.setLeaderAddress(Objects.requireNonNullElse(notLeader.leaderAddress(), ""));
        }
        return failure.build();
    }

    public static MinitableException error(Failure failure) {
        if (failure.hasLeaderAddress()) {
            return new NotLeaderException(failure.getLeaderAddress().isEmpty() ? null : failure.getLeaderAddress());
        }
        return new MinitableException(
                new SqlState(failure.getSqlState()),
                failure.getMessage(),
                failure.hasHint() ? failure.getHint() : null);
    }

    private static int storedVersion(Generation generation) {
        return generation.hasFormerMeanings() ? 0 : generation.version().number();
    }
}
