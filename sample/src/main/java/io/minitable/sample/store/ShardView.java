package io.minitable.sample.store;

import static java.util.stream.Collectors.joining;

import io.minitable.core.KeyRange;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.core.TableSchema;
import io.minitable.engine.RowLayout;
import io.minitable.engine.TableName;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * SQL for the rows of a shard at one timestamp. It stays true, through appends and folds, until the view is closed.
 * Each relation must be used within one statement, and that within a transaction.
 */
public final class ShardView implements AutoCloseable {
    private final Scope scope;
    private final ShardFile file;
    private final List<Band> bands;
    private final ShardWriter writer;
    private final Readers.Reader reader;
    private final KeyConditions keys;
    private final String keyCondition;
    /** No higher than the cut that any later statement sees, in any band. */
    private final long cut;

    private final List<Generation> generations;

    /** The rows of {@code keys} with an unsigned hash up to {@code lastHash}, as of {@code at}. */
    public record Scope(KeyRange keys, long lastHash, long at) {}

    ShardView(
            Scope scope,
            ShardFile file,
            KeyConditions keys,
            List<Band> bands,
            SignedRows changes,
            ShardWriter writer,
            Readers.Reader reader) {
        this.scope = scope;
        this.file = file;
        this.bands = bands;
        this.writer = writer;
        this.reader = reader;
        this.keys = keys;
        this.keyCondition = keyCondition();
        this.cut = bands.stream().mapToLong(Band::cut).min().orElseThrow();
        this.generations = changes.hold(bands, scope.at());
    }

    private String keyCondition() {
        KeyRange stored = bands.stream()
                .map(band -> band.floors().span())
                .reduce(Floors::spanning)
                .orElseThrow();
        return keys.within(scope.keys(), stored);
    }

    /** The select list for the commit timestamp and the table's columns at these positions. */
    public static String columns(BitSet positions) {
        return Stream.concat(
                        Stream.of(TableSchema.COMMIT_TIMESTAMP),
                        positions.stream().mapToObj(RowLayout::columnName))
                .collect(joining(", "));
    }

    /**
     * The rows in scope. DuckDB may move a filter on them ahead of the step that removes old versions, so the filter
     * may also be run, and fail, on rows that are not in scope.
     */
    public String liveRows(String columns) {
        String versions = union(Stream.concat(bases("_id, " + columns), unfolded("_id, " + columns, " AND _sign > 0")));
        // Removals that a newer cut has folded match nothing, so they do no harm.
        return changes("_id, _commit_ts", cut, scope.at(), "_sign < 0 AND _due > " + cut)
                .map(removals -> "(FROM " + versions + " ANTI JOIN " + removals + " " + RowFormat.SAME_VERSION + ")")
                .orElse(versions);
    }

    /** As {@link #liveRows}, but slower: no expression of the query is run on any other row. */
    public String onlyLiveRows(String columns) {
        return "(FROM " + liveRows(columns) + " OFFSET 0)";
    }

    /**
     * Rows with a {@code _sign} of 1 or -1 that add up to the rows in scope. It needs no join with the bases, so it is the
     * quickest way to a count or an exact sum.
     */
    public String signedRows(String columns) {
        return union(Stream.concat(bases("1::BIGINT AS _sign, " + columns), unfolded("_sign, " + columns, "")));
    }

    /** The same as {@link #signedRows}, in parts that must be read in one statement. */
    public List<SignedPart> signedParts(String columns) {
        return Stream.concat(
                        Stream.of(new SignedPart(union(bases(columns)), KeyConditions.ALWAYS, true)),
                        unfolded("_sign, " + columns, "").map(rows -> SignedPart.of("(" + rows + ")")))
                .toList();
    }

    /**
     * The signed rows that turn the rows as of {@code other}, which may be earlier or later, into those in scope; empty if
     * there are surely none. The lineage must have the changes after both timestamps.
     */
    public Optional<SignedPart> changesSince(long other, String columns) {
        long at = scope.at();
        if (other >= at) {
            return changes("-_sign AS _sign, " + columns, at, other, "_ts > " + at)
                    .filter(_ -> other > at)
                    .map(SignedPart::of);
        }
        List<TableName> tables = changeTables(other, at);
        return tables.size() == 1
                ? Optional.of(new SignedPart(tables.getFirst().toString(), changedUpTo(at, "_ts > " + other), false))
                : changes("_sign, " + columns, other, at, "_ts > " + other).map(SignedPart::of);
    }

    private Stream<String> bases(String columns) {
        return bands.stream().map(band -> {
            String inScope = inScope(List.of(band));
            return "SELECT " + columns + " FROM " + band.base() + (inScope.isEmpty() ? "" : " WHERE " + inScope);
        });
    }

    /** The signed rows up to the view's timestamp that the bases of the same statement lack, if there can be any. */
    private Stream<String> unfolded(String columns, String more) {
        return changes("_band, _due, " + columns, cut, scope.at(), "_due > " + cut + more).stream()
                .map(rows -> "SELECT " + columns + " FROM " + rows + " " + file.joinUnfolded());
    }

    private Optional<String> changes(String columns, long from, long to, String more) {
        List<String> selects = changeTables(from, to).stream()
                .map(table -> "SELECT " + columns + " FROM " + table + " WHERE " + changedUpTo(to, more))
                .toList();
        return selects.isEmpty() ? Optional.empty() : Optional.of(union(selects.stream()));
    }

    private List<TableName> changeTables(long from, long to) {
        return generations.stream()
                .filter(generation -> generation.mayHold(bands, from, to))
                .map(generation -> generation.tableFor(bands))
                .toList();
    }

    private String changedUpTo(long to, String more) {
        String ofBands = bands.stream().map(band -> Long.toString(band.id())).collect(joining(", ", "_band IN (", ")"));
        return inScope(bands, ofBands, "_ts <= " + to, more);
    }

    /** A conjunction for the rows in scope among those of some bands, or nothing if that is all of them. */
    private String inScope(List<Band> among, String... more) {
        boolean beyond = among.stream()
                .anyMatch(band ->
                        Long.compareUnsigned(scope.lastHash(), band.hashes().last()) < 0);
        return Stream.concat(
                        Stream.of(more),
                        Stream.of(keyCondition, beyond ? RowFormat.hashAtMost(scope.lastHash()) : KeyConditions.ALWAYS))
                .filter(condition -> !condition.equals(KeyConditions.ALWAYS))
                .collect(joining(" AND "));
    }

    private static String union(Stream<String> selects) {
        return selects.collect(joining(" UNION ALL ", "(", ")"));
    }

    /** A relation that has the columns' types, for a statement that is only described. */
    public String prototype() {
        return bands.getFirst().base().toString();
    }

    /** About how many rows a scan reads, if it cannot skip any. */
    public long storedRows() {
        return bands.stream().mapToLong(Band::rowCount).sum();
    }

    public long at() {
        return scope.at();
    }

    public Lineage lineage() {
        return new Lineage(bands);
    }

    /** Fails with 57P03 unless the statements begun so far have read what the view stands for. */
    public void verify() {
        writer.requireSound();
        if (bands.stream().anyMatch(Band::isDiscarded) || !keyCondition.equals(keyCondition())) {
            throw gone();
        }
    }

    static MinitableException gone() {
        return SqlState.UNAVAILABLE.error("a sample replica is being moved, rebuilt or dropped");
    }

    /** Must be called exactly once. */
    @Override
    public void close() {
        generations.forEach(Generation::release);
        reader.close();
    }
}
