package io.minitable.core;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A table's columns, primary key and expiry. It turns a row, a list of values in column order, into a {@link Key} and a
 * {@link RowValue}, checking every value on the way, and back.
 *
 * <p>A column's position never changes. One that is dropped stays in the list, and is always NULL.
 */
public final class TableSchema {
    /** The hidden column that holds the commit timestamp of a row's current version. */
    public static final String COMMIT_TIMESTAMP = "_commit_ts";

    public static final int MAX_COLUMNS = 1600;

    private static final int DROPPED = -1;
    private static final int MOST_FIXED_CELL_BYTES = 32;

    /** Of the table that a client has opened with it, or 0. */
    private final long tableId;

    private final List<Column> columns;
    private final List<Integer> keyColumns;
    private final List<Integer> valueColumns;
    private final List<Integer> generatedColumns;
    /** For each cell of a row, its column's position or {@link #DROPPED}. */
    private final int[] cellColumns;

    private final int lastDroppedCell;
    private final CellSet unsampledCells;

    private final List<ColumnType> keyTypes;
    private final @Nullable Expiry expiry;
    private final Map<String, Integer> positions = new HashMap<>();

    /** Makes a schema whose key is the columns at these positions, which become NOT NULL. */
    public TableSchema(List<Column> columns, List<Integer> keyColumns) {
        this(columns, keyColumns, null);
    }

    public TableSchema(List<Column> columns, List<Integer> keyColumns, @Nullable Expiry expiry) {
        this(
                0,
                columns,
                keyColumns,
                IntStream.range(0, columns.size())
                        .filter(i -> !keyColumns.contains(i))
                        .map(i -> columns.get(i).dropped() ? DROPPED : i)
                        .toArray(),
                expiry);
    }

    private TableSchema(
            long tableId, List<Column> columns, List<Integer> keyColumns, int[] cellColumns, @Nullable Expiry expiry) {
        this.expiry = expiry;
        this.tableId = tableId;
        this.cellColumns = cellColumns;
        this.lastDroppedCell = IntStream.range(0, cellColumns.length)
                .filter(cell -> cellColumns[cell] == DROPPED)
                .max()
                .orElse(-1);
        this.keyColumns = List.copyOf(keyColumns);
        this.columns = IntStream.range(0, columns.size())
                .mapToObj(i -> keyColumns.contains(i) ? asKeyColumn(columns.get(i)) : columns.get(i))
                .toList();
        this.valueColumns = IntStream.range(0, columns.size())
                .filter(i -> !keyColumns.contains(i))
                .boxed()
                .toList();
        this.generatedColumns =
                valueColumns.stream().filter(i -> columns.get(i).isGenerated()).toList();
        this.keyTypes = keyColumns.stream().map(i -> columns.get(i).type()).toList();
        this.unsampledCells = CellSet.of(IntStream.range(0, valueColumns.size())
                .filter(cell -> columns.get(valueColumns.get(cell)).unsampled()));

        if (columns.size() > MAX_COLUMNS) {
            throw new SqlState("54011").error("tables can have at most " + MAX_COLUMNS + " columns");
        }
        if (keyColumns.isEmpty()) {
            throw SqlState.INVALID_TABLE_DEFINITION.error(
                    "a table needs a primary key", "Samples choose rows by the hash of their key.");
        }
        if (keyColumns.size() + valueColumns.size() != columns.size()) {
            throw SqlState.DUPLICATE_COLUMN.error("a column appears twice in the primary key");
        }
        if (expiry != null && !Expiry.suits(columns.get(expiry.column()))) {
            Column unfit = columns.get(expiry.column());
            throw SqlState.DATATYPE_MISMATCH.error(
                    "ttl_column \"" + unfit.name() + "\" has type " + unfit.type(),
                    "Use a timestamptz, timestamp or date column.");
        }
        for (Column column : columns) {
            if (column.name().equals(COMMIT_TIMESTAMP) || positions.put(column.name(), positions.size()) != null) {
                throw SqlState.DUPLICATE_COLUMN.error("column \"" + column.name() + "\" already exists");
            }
        }
    }

    /** Makes a schema whose key is the columns with these names. */
    public static TableSchema of(List<Column> columns, String... keyNames) {
        List<String> names = columns.stream().map(Column::name).toList();
        List<Integer> keyColumns = new ArrayList<>();
        for (String name : keyNames) {
            if (!names.contains(name)) {
                throw SqlState.UNDEFINED_COLUMN.error("column \"" + name + "\" named in key does not exist");
            }
            keyColumns.add(names.indexOf(name));
        }
        return new TableSchema(columns, keyColumns);
    }

    private static Column asKeyColumn(Column column) {
        if (column.isGenerated()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "key column \"" + column.name() + "\" cannot be generated",
                    "Generated columns are computed from the key.");
        }
        if (column.unsampled()) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "key column \"" + column.name() + "\" cannot be unsampled", "Samples know each row by its key.");
        }
        if (!column.type().canBeKey()) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "key column \"" + column.name() + "\" cannot have type " + column.type(),
                    "Use an integer, text, date, timestamp, boolean, bytea or uuid column.");
        }
        return column.withNotNull(true);
    }

    public List<Column> columns() {
        return columns;
    }

    /** The positions of the columns that are not dropped. */
    public List<Integer> liveColumns() {
        return IntStream.range(0, columns.size())
                .filter(i -> !columns.get(i).dropped())
                .boxed()
                .toList();
    }

    /** The positions of those that {@code SELECT *} gives. */
    public List<Integer> visibleColumns() {
        return liveColumns().stream().filter(i -> !columns.get(i).hidden()).toList();
    }

    /** Whether its key is {@link Column#ROW_ID}, and not one that its user chose. */
    public boolean hasHiddenKey() {
        return columns.get(keyColumns.getLast()).hidden();
    }

    /** The columns as its users see them. It reads and writes the same bytes, but its positions are not the servers'. */
    public TableSchema withoutDropped() {
        List<Integer> live = liveColumns();
        return new TableSchema(
                tableId,
                live.stream().map(columns::get).toList(),
                keyColumns.stream().map(live::indexOf).toList(),
                IntStream.of(cellColumns)
                        .map(position -> position == DROPPED ? DROPPED : live.indexOf(position))
                        .toArray(),
                null);
    }

    /** This schema, whose values only that table takes. */
    public TableSchema ofTable(long id) {
        return new TableSchema(id, columns, keyColumns, cellColumns, expiry);
    }

    public long tableId() {
        return tableId;
    }

    /** The positions of the key's columns, in key order. */
    public List<Integer> keyColumns() {
        return keyColumns;
    }

    /** The positions of the other columns, in the order of a row's cells. */
    public List<Integer> valueColumns() {
        return valueColumns;
    }

    /** The positions of the columns that are {@linkplain Generation computed from the key}, which {@link #decode} does not do. */
    public List<Integer> generatedColumns() {
        return generatedColumns;
    }

    public List<String> keyNames() {
        return keyColumns.stream().map(i -> columns.get(i).name()).toList();
    }

    public List<ColumnType> keyTypes() {
        return keyTypes;
    }

    public boolean hasColumn(String columnName) {
        Integer position = positions.get(columnName);
        return position != null && !columns.get(position).dropped();
    }

    public int positionOf(String columnName) {
        if (!hasColumn(columnName)) {
            throw SqlState.UNDEFINED_COLUMN.error("column \"" + columnName + "\" does not exist");
        }
        return requireNonNull(positions.get(columnName));
    }

    /** The schema with another definition of the column at a position. */
    public TableSchema withColumn(int position, Column changed) {
        List<Column> altered = new ArrayList<>(columns);
        altered.set(position, changed);
        return new TableSchema(altered, keyColumns, expiry);
    }

    public TableSchema withColumn(Column added) {
        List<Column> extended = new ArrayList<>(columns);
        extended.add(added);
        return new TableSchema(extended, keyColumns, expiry);
    }

    public Optional<Expiry> expiry() {
        return Optional.ofNullable(expiry);
    }

    public TableSchema withExpiry(@Nullable Expiry rule) {
        return new TableSchema(columns, keyColumns, rule);
    }

    /** The key with these values, in key order. */
    public Key key(List<? extends @Nullable Object> keyValues) {
        requireSize(keyValues, keyColumns.size(), "key");
        return keyPrefix(keyValues);
    }

    /** The leading part of a key: the values of its first columns. */
    public Key keyPrefix(List<? extends @Nullable Object> leadingValues) {
        if (leadingValues.size() > keyColumns.size()) {
            requireSize(leadingValues, keyColumns.size(), "key");
        }
        Object[] values = new Object[leadingValues.size()];
        for (int i = 0; i < values.length; i++) {
            values[i] = requireNonNull(columns.get(keyColumns.get(i)).coerce(leadingValues.get(i)));
        }
        Key key = Key.of(values);
        requireAtMost(key.bytes().length, Key.MAX_BYTES, "key");
        return key;
    }

    /** The row with a value for each column. A writer may leave out all those that are generated. */
    private List<? extends @Nullable Object> whole(List<? extends @Nullable Object> given) {
        if (generatedColumns.isEmpty() || given.size() + generatedColumns.size() != columns.size()) {
            requireSize(given, columns.size(), "row");
            return given;
        }
        List<@Nullable Object> row = new ArrayList<>(given);
        generatedColumns.forEach(position -> row.add(position, null));
        return row;
    }

    public Key keyOf(List<? extends @Nullable Object> given) {
        List<? extends @Nullable Object> row = whole(given);
        List<@Nullable Object> keyValues = new ArrayList<>(keyColumns.size());
        for (int position : keyColumns) {
            keyValues.add(row.get(position));
        }
        return keyPrefix(keyValues);
    }

    /** A whole row's values, for a client's write. */
    public EncodedValues valueOf(List<? extends @Nullable Object> row) {
        return new EncodedValues(tableId, encode(row));
    }

    /** New values for the columns at these positions, for a client's write. */
    public EncodedValues patchOf(Map<Integer, ? extends @Nullable Object> changes) {
        return new EncodedValues(tableId, encodePatch(changes));
    }

    /** The row's cells as they are stored. */
    public ByteString encode(List<? extends @Nullable Object> row) {
        return bounded(imageOf(row));
    }

    /** The same cells, not to be stored. The defaults of added columns take no room in a stored row, so these may be over its limit. */
    public ByteString imageOf(List<? extends @Nullable Object> given) {
        List<? extends @Nullable Object> row = whole(given);
        RowValue.Builder cells = new RowValue.Builder(384);
        for (int position : cellColumns) {
            boolean isEmpty = position == DROPPED
                    || (row.get(position) == null && columns.get(position).isGenerated());
            cells.add(isEmpty ? null : columns.get(position).coerce(row.get(position)));
        }
        return cells.build();
    }

    /** The patch that sets the columns at these positions and leaves the others. */
    public ByteString encodePatch(Map<Integer, ? extends @Nullable Object> changes) {
        if (keyColumns.stream().anyMatch(changes::containsKey)) {
            throw SqlState.FEATURE_NOT_SUPPORTED.error(
                    "a primary key cannot be changed", "Insert the row under its new key, and delete the old one.");
        }
        RowValue.Builder cells = new RowValue.Builder(64);
        for (int position : cellColumns) {
            if (position == DROPPED) {
                cells.add(null);
            } else if (changes.containsKey(position)) {
                if (columns.get(position).isGenerated()) {
                    throw columns.get(position).notWritable();
                }
                cells.add(columns.get(position).coerce(changes.get(position)));
            } else {
                cells.addAbsent();
            }
        }
        return bounded(cells.build());
    }

    /** The most bytes that the cells which this patch leaves alone can take. */
    public long mostBytesBesides(ByteString patch) {
        long bytes = 0;
        RowValue.Cursor cells = new RowValue.Cursor(patch.toByteArray());
        for (int position : cellColumns) {
            cells.next();
            if (cells.isAbsent() && position != DROPPED) {
                ColumnType type = columns.get(position).type();
                bytes += MOST_FIXED_CELL_BYTES
                        + switch (type.kind()) {
                            case VARCHAR, CHAR -> type.precision() == 0 ? RowValue.MAX_BYTES : 4L * type.precision();
                            case TEXT, BYTEA, JSONB, ARRAY -> RowValue.MAX_BYTES;
                            default -> 0;
                        };
            }
        }
        return bytes;
    }

    /** Fails with 54000 if the patch would make the row too large. */
    public static void requireFits(ByteString row, ByteString patch) {
        if (row.size() + patch.size() > RowValue.MAX_BYTES) {
            ByteString _ = bounded(RowValue.merge(row, patch));
        }
    }

    /** Whether the row or patch has a value other than NULL for a column that is dropped. */
    public boolean fillsDroppedColumn(ByteString value) {
        if (lastDroppedCell < 0) {
            return false;
        }
        RowValue.Cursor cells = new RowValue.Cursor(value.toByteArray());
        for (int cell = 0; cell <= lastDroppedCell; cell++) {
            cells.next();
            if (cellColumns[cell] == DROPPED && !cells.isNull() && !cells.isAbsent()) {
                return true;
            }
        }
        return false;
    }

    /** Whether a cell is that of a column which this schema knows to be dropped. */
    public boolean isDropped(int cell) {
        return cell <= lastDroppedCell && cellColumns[cell] == DROPPED;
    }

    public CellSet droppedCells() {
        return lastDroppedCell < 0
                ? CellSet.NONE
                : CellSet.of(IntStream.rangeClosed(0, lastDroppedCell).filter(this::isDropped));
    }

    /** The cells of the columns that samples leave out, with those that were dropped since. */
    public CellSet unsampledCells() {
        return unsampledCells;
    }

    /** The columns as a shard that leaves out these cells stores them. It computes none of those, so they are all NULL. */
    public TableSchema leavingOut(CellSet cells) {
        if (cells.isEmpty() && unsampledCells.isEmpty()) {
            return this;
        }

        List<Column> stored = new ArrayList<>(columns);
        for (int cell = 0; cell < valueColumns.size(); cell++) {
            int position = valueColumns.get(cell);
            Column column = columns.get(position).withUnsampled(cells.contains(cell));
            stored.set(position, column.unsampled() && column.isGenerated() ? column.generatedAs(null) : column);
        }
        return new TableSchema(stored, keyColumns, expiry);
    }

    /** Whether one of these cells is that of a column which is not dropped. */
    public boolean keepsAnyOf(CellSet cells) {
        for (int cell = 0; !cells.isEmpty() && cell < cellColumns.length; cell++) {
            if (!isDropped(cell) && cells.contains(cell)) {
                return true;
            }
        }
        return false;
    }

    /** Whether one of these cells is that of a dropped column. */
    public boolean hasDroppedAnyOf(CellSet cells) {
        for (int cell = 0; cell <= lastDroppedCell; cell++) {
            if (isDropped(cell) && cells.contains(cell)) {
                return true;
            }
        }
        return false;
    }

    /** The cells of the columns whose positions pass the test. Key columns have none. */
    public CellSet cellsOf(IntPredicate isWanted) {
        return CellSet.of(IntStream.range(0, cellColumns.length)
                .filter(cell -> cellColumns[cell] != DROPPED && isWanted.test(cellColumns[cell])));
    }

    /** The cells that a patch means to set. It only clears those of the columns that its maker knew to be dropped. */
    public CellSet cellsSetBy(ByteString patch) {
        var set = new BitSet();
        RowValue.Cursor cells = new RowValue.Cursor(patch.toByteArray());
        for (int cell = 0; cells.hasNext(); cell++) {
            cells.next();
            set.set(cell, !cells.isAbsent() && !(isDropped(cell) && cells.isNull()));
        }
        return CellSet.of(set);
    }

    /**
     * Fails with 42703 if a reader that goes by this schema uses a column which was dropped before its rows were read. Every write after
     * a drop clears the column's cell, so the reader would take for NULL what never was.
     */
    public void requireUndropped(IntPredicate usesPosition, CellSet dropped) {
        for (int cell = 0; !dropped.isEmpty() && cell < cellColumns.length; cell++) {
            int position = cellColumns[cell];
            if (position != DROPPED && dropped.contains(cell) && usesPosition.test(position)) {
                throw droppedMeanwhile("column \"" + columns.get(position).name() + "\" has been dropped meanwhile");
            }
        }
    }

    /** The same, where the rows are those of a later definition of the table. */
    public void requireUndropped(IntPredicate usesPosition, TableSchema later) {
        requireUndropped(usesPosition, later.droppedCells());
    }

    /** The error for a read or a write that was planned before one of its columns was dropped. */
    public static MinitableException droppedMeanwhile(String message) {
        return SqlState.UNDEFINED_COLUMN.error(
                message, "Open the table again, or repeat the statement, to use the columns that it has now.");
    }

    /** How many cells a whole row has, with those of dropped columns. */
    public int cellCount() {
        return cellColumns.length;
    }

    /** Whether these cells, as those of a patch may, would leave a NOT NULL column NULL if they were a whole row. */
    public boolean lacksRequiredCell(ByteString value) {
        RowValue.Cursor cells = new RowValue.Cursor(value.toByteArray());
        for (int position : cellColumns) {
            cells.next();
            if (position != DROPPED
                    && cells.isAbsent()
                    && columns.get(position).notNull()
                    && !columns.get(position).isGenerated()
                    && columns.get(position).defaultValue() == null) {
                return true;
            }
        }
        return false;
    }

    /** The positions of the columns that a patch sets. */
    public List<Integer> columnsIn(ByteString patch) {
        List<Integer> positions = new ArrayList<>();
        RowValue.Cursor cells = new RowValue.Cursor(patch.toByteArray());
        for (int position : cellColumns) {
            cells.next();
            if (position != DROPPED && !cells.isAbsent()) {
                positions.add(position);
            }
        }
        return positions;
    }

    /** The row's values in column order. Cells of columns newer than this schema are left out. */
    public List<@Nullable Object> decode(Key key, ByteString value) {
        @Nullable Object[] row = new @Nullable Object[columns.size()];
        List<Object> keyValues = key.values(keyTypes);
        for (int i = 0; i < keyValues.size(); i++) {
            row[keyColumns.get(i)] = keyValues.get(i);
        }
        RowValue.Cursor cells = new RowValue.Cursor(value.toByteArray());
        for (int position : cellColumns) {
            cells.next();
            if (position != DROPPED) {
                row[position] = cells.value(columns.get(position));
            }
        }
        return Arrays.asList(row);
    }

    /** One value of a row, for less work than {@link #decode}. */
    public @Nullable Object valueAt(int position, Key key, byte[] value) {
        RowValue.Cursor cells = new RowValue.Cursor(value);
        for (int cellColumn : cellColumns) {
            cells.next();
            if (cellColumn == position) {
                return cells.value(columns.get(position));
            }
        }
        return key.values(keyTypes).get(keyColumns.indexOf(position));
    }

    private static ByteString bounded(ByteString value) {
        requireAtMost(value.size(), RowValue.MAX_BYTES, "row");
        return value;
    }

    private static void requireAtMost(int bytes, int limit, String what) {
        if (bytes > limit) {
            throw SqlState.LIMIT_EXCEEDED.error(what + " is too big: " + bytes + " bytes, and the limit is " + limit);
        }
    }

    private static void requireSize(List<? extends @Nullable Object> values, int expected, String what) {
        if (values.size() != expected) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "a " + what + " of this table has " + expected + " values, not " + values.size());
        }
    }
}
