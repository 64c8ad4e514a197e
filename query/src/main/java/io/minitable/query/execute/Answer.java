package io.minitable.query.execute;

import com.google.common.primitives.Ints;
import io.minitable.core.Rate;
import io.minitable.estimate.Caveat;
import io.minitable.estimate.Estimates;
import io.minitable.estimate.KeySurvey.Verdict;
import io.minitable.estimate.LoneGroups;
import io.minitable.estimate.Refusal;
import io.minitable.query.fetch.Cancellation;
import io.minitable.query.fetch.Rows;
import io.minitable.sql.compute.EngineValues;
import io.minitable.sql.tree.Relation;
import io.minitable.sql.tree.Scalar.Variable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** A query's rows. The first are computed at once, so that the notices can speak of them and of the time they took. */
final class Answer implements QueryResult {
    private static final int ROWS_AHEAD = 1_000;
    private static final long BYTES_AHEAD = 16 << 20;

    /** With fewer sampled rows than this, even a count is uncertain by more than a third. */
    static final long FEW_ROWS = 30;

    static final long UNKNOWN_ROWS = Long.MAX_VALUE;

    private final Execution execution;
    private final HalfSamples halves;
    private final Rows rows;
    private final PreparedQuery query;
    private final Supplier<Verdict> keySurvey;
    private final Cancellation cancellation;
    private final Deque<@Nullable Object[]> ahead = new ArrayDeque<>();
    private final CursorRows cursor;
    private final List<Notice> notices = new ArrayList<>();
    private OptionalLong watermark = OptionalLong.empty();
    private OptionalDouble roughness = OptionalDouble.empty();
    private boolean isExhausted;
    private long bytesAhead;
    private boolean haveRowsAheadRoom = true;
    private int shownColumns;

    /** Of a sample's answer, until its first row is sent. */
    private @Nullable AnswerAge age;

    private Map<Integer, @Nullable Object> ageColumns = Map.of();
    private boolean isMarkedStale;

    Answer(
            Execution execution,
            Relation finalQuery,
            PreparedQuery query,
            Supplier<Verdict> keySurvey,
            Cancellation cancellation) {
        this.execution = execution;
        FinalStep step = FinalStep.checked(finalQuery, query, execution);
        this.halves = step.halves(query, execution);
        this.rows = execution.start(step.answer());
        this.query = query;
        this.shownColumns = query.columns().size();
        this.keySurvey = keySurvey;
        this.cancellation = cancellation;
        this.cursor = new CursorRows(execution, ahead, this::compute);
    }

    /** Until the client has a row, a query that fails can be started again. */
    void computeAhead() {
        readAhead(ROWS_AHEAD, BYTES_AHEAD);
        if ((query.estimates().listsBareTotals()
                        || !query.estimates().keySurveys().isEmpty())
                && showsLoneGroups()) {
            throw Refusal.LONE_ROWS.error();
        }
    }

    /** The groups of the rows ahead, by their sampled rows. The query must {@linkplain Estimates#hasSupport count those}. */
    LoneGroups shownGroups() {
        Optional<List<Integer>> labels = query.estimates().seriesLabels();
        Map<Object, Long> rowsByGroup = new HashMap<>();
        for (var row : ahead) {
            if (row[query.columns().size()] instanceof Number rows) {
                Object group = labels.<Object>map(
                                columns -> columns.stream().map(i -> row[i]).toList())
                        .orElseGet(Object::new);
                rowsByGroup.merge(group, rows.longValue(), Long::sum);
            }
        }
        return LoneGroups.of(rowsByGroup.values());
    }

    private boolean showsLoneGroups() {
        LoneGroups shown = shownGroups();
        boolean mislead = query.estimates().listsBareTotals() && shown.misleadAmong(shown);
        if (shown.once() == 0 || (mislead && !shown.areTooFewToJudge())) {
            return mislead;
        }
        return switch (keySurvey.get()) {
            case UNIQUE -> true;
            case REPEATED -> false;
            case UNKNOWN -> mislead;
        };
    }

    /** Computes the rest of the rows, and says whether there was room for them all. */
    boolean computeAll() {
        readAhead(Integer.MAX_VALUE, Long.MAX_VALUE);
        return isExhausted;
    }

    /** Computes at least so many, if there are that many and there is room for them. */
    void computeAtLeast(long rows) {
        readAhead(Ints.saturatedCast(rows), Long.MAX_VALUE);
    }

    private void readAhead(int mostRows, long mostBytes) {
        while (ahead.size() < mostRows && bytesAhead < mostBytes) {
            var row = compute();
            if (row == null) {
                break;
            }
            ahead.add(row);
            bytesAhead += Rows.heapBytesOf(row);
            haveRowsAheadRoom = execution.rowsAhead().tryResize(bytesAhead);
            if (!haveRowsAheadRoom) {
                return;
            }
        }
    }

    /** Makes this the answer of a sample, if it is still fresh enough once its first rows are there. */
    Freshness certify(AnswerAge answerAge) {
        computeAhead();
        Freshness freshness = answerAge.whenComputed();
        age = answerAge;
        isMarkedStale = freshness.isStale();
        notices.addFirst(freshness.notice(query.origins()));
        watermark = OptionalLong.of(freshness.watermark());
        noteWeakRows();
        query.estimates().caveats().forEach(caveat -> notices.add(new Notice(false, caveat.notice())));
        return freshness;
    }

    /** The columns that follow the query's own. A NULL says that the row has no estimate, and counts as any number of rows. */
    private LongStream supportsOf(@Nullable Object[] row) {
        return Arrays.stream(row, query.columns().size(), row.length)
                .mapToLong(rows -> rows instanceof Number number ? number.longValue() : UNKNOWN_ROWS);
    }

    /** For each of the first rows, the fewest sampled rows that one of its figures rests on; {@link #UNKNOWN_ROWS} if it has none. */
    long[] supports() {
        return ahead.stream()
                .mapToLong(row -> supportsOf(row).min().orElse(UNKNOWN_ROWS))
                .toArray();
    }

    Estimates estimates() {
        return query.estimates();
    }

    /** The rows that are computed and not yet sent. */
    int rowsAhead() {
        return ahead.size();
    }

    /** The cells of one column in those rows. */
    List<@Nullable Object> columnAhead(int column) {
        return ahead.stream().<@Nullable Object>map(row -> cellOf(row, column)).toList();
    }

    /** Gives some of those cells other values, by their rows' numbers. A row is copied first, since a kept result may share it. */
    void replaceAhead(int column, BitSet rows, IntFunction<@Nullable Object> values) {
        for (int i = 0, count = ahead.size(); i < count; i++) {
            @Nullable Object[] row = ahead.remove();
            if (rows.get(i)) {
                row = row.clone();
                row[column] = values.apply(i);
            }
            ahead.add(row);
        }
    }

    /** Those that the client gets. */
    List<Variable> columns() {
        return query.columns().subList(0, shownColumns);
    }

    HalfSamples halves() {
        return halves;
    }

    /** The median error of its worst column if it is shown though it misses {@code max_error}, and otherwise empty. */
    OptionalDouble roughness() {
        return roughness;
    }

    void markRough(double medianError) {
        roughness = OptionalDouble.of(medianError);
    }

    /** The client gets only so many of the first columns. */
    void showOnly(int columns) {
        shownColumns = columns;
    }

    void withhold(Caveat caveat) {
        notices.remove(new Notice(false, caveat.notice()));
    }

    void noteWeakRows() {
        if (query.isExact()) {
            return;
        }
        long weak = ahead.stream()
                .filter(row -> supportsOf(row).anyMatch(rows -> rows < FEW_ROWS))
                .count();
        if (ahead.isEmpty() && query.estimates().mayLackRows()) {
            notices.add(new Notice(
                    false,
                    "the result rests on no sampled row, and the table may have rows that match; use a larger sample"));
        } else if (weak > 0) {
            String which = ahead.size() == 1
                    ? "a figure of the result rests"
                    : "%d of the %s%d rows have a figure that rests"
                            .formatted(weak, isExhausted ? "" : "first ", ahead.size());
            notices.add(
                    new Notice(
                            false,
                            which + " on fewer than " + FEW_ROWS
                                    + " sampled rows, and rarer groups may be missing; see minitable_sample_rows(), minitable_low() and minitable_high(), or use a larger sample"));
        }
    }

    void note(String message) {
        notices.add(new Notice(false, message));
    }

    void warn(String message) {
        notices.add(new Notice(true, message));
    }

    private @Nullable Object @Nullable [] compute() {
        cancellation.check();
        var row = isExhausted ? null : rows.next();
        if (row == null) {
            isExhausted = true;
            execution.close();
        }
        return row;
    }

    @Override
    public List<Notice> notices() {
        return notices;
    }

    @Override
    public Optional<Notice> release() {
        if (age == null) {
            return Optional.empty();
        }
        Freshness freshness = age.whenSent();
        ageColumns = age.columnsAt(freshness);
        age = null;
        notices.set(0, freshness.notice(query.origins()));
        return Optional.of(notices.getFirst()).filter(_ -> freshness.isStale() && !isMarkedStale);
    }

    @Override
    public Optional<Rate> rate() {
        return Optional.of(query.origins())
                .filter(origins -> !origins.rates().isEmpty())
                .map(Origins::largestRate);
    }

    @Override
    public OptionalLong watermark() {
        return watermark;
    }

    @Override
    public @Nullable Object @Nullable [] next() {
        var _ = release();
        return shown(cursor.next());
    }

    @Override
    public @Nullable Object @Nullable [] current() {
        return shown(cursor.current());
    }

    @Override
    public void rest() {
        cursor.rest(haveRowsAheadRoom);
    }

    private @Nullable Object @Nullable [] shown(@Nullable Object @Nullable [] row) {
        if (row == null) {
            return null;
        }
        @Nullable Object[] values = new Object[shownColumns];
        for (int i = 0; i < values.length; i++) {
            values[i] = cellOf(row, i);
        }
        return values;
    }

    private @Nullable Object cellOf(@Nullable Object[] row, int column) {
        return EngineValues.toSql(
                ageColumns.getOrDefault(column, row[column]),
                query.columns().get(column).type());
    }

    @Override
    public void close() {
        cursor.close();
        execution.rowsAhead().close();
        execution.close();
    }
}
