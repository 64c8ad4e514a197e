package io.minitable.vector.standing;

import com.google.protobuf.ByteString;
import io.minitable.sql.fragment.Fragment;
import io.minitable.sql.fragment.PartialAggregate;
import io.minitable.types.SqlType;
import io.minitable.vector.page.Column;
import io.minitable.vector.page.Page;
import io.minitable.vector.page.PageCodec;
import io.minitable.vector.parallel.SpareCores;
import io.minitable.vector.parallel.Workers;
import io.minitable.vector.scan.SignedTotals;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;

/**
 * Counts and sums, added up over all the shards from their {@link SignedTotals}. Nothing is kept for any one shard, so it does not matter
 * which replicas answer, or how the keys are cut into shards.
 */
final class SummedTotals implements Totals {
    /** A page of totals starts with each group's number, and then its rows. */
    private static final int FIRST_TOTAL = 2;

    private final boolean hasKeys;
    private final GrowingColumn rows = new GrowingColumn(SqlType.BIGINT);
    private final List<RunningSum> sums = new ArrayList<>();

    /** Of the columns of a page. */
    private final List<SqlType> types = new ArrayList<>(List.of(SqlType.BIGINT, SqlType.BIGINT));

    private final List<Integer> firstExtras = new ArrayList<>();
    private List<Answer> pending = List.of();

    SummedTotals(Fragment fragment, List<GrowingColumn> merged) {
        this.hasKeys = !fragment.outputs().isEmpty();
        List<PartialAggregate> totals = fragment.totals();
        totals.forEach(total -> types.add(total.type()));
        for (int position = 0; position < totals.size(); position++) {
            sums.add(RunningSum.of(totals.get(position), merged.get(position)));
            firstExtras.add(types.size());
            types.addAll(SignedTotals.extrasOf(totals.get(position)));
        }
        firstExtras.add(types.size());
    }

    @Override
    public void take(List<Answer> answers, int rowCount, BitSet changedRows, LongConsumer room) {
        long mostGroups =
                answers.stream().mapToLong(answer -> answer.rows().length).max().orElse(0);
        long newRows = Math.max(0, rowCount - rows.sizeBytes() / Long.BYTES);
        room.accept(Long.BYTES * (mostGroups * types.size() + newRows * (types.size() - sums.size())));
        rows.makeRoom(rowCount);
        sums.forEach(sum -> sum.makeRoom(rowCount));
        pending = answers;
        if (!shifts().isEmpty()) {
            changedRows.set(0, rowCount);
        }
    }

    /** Every shard says the same. */
    private List<Long> shifts() {
        return pending.isEmpty() ? List.of() : pending.getFirst().changes().getShiftsList();
    }

    @Override
    public boolean settle(int[] changedRows, Runnable checkpoint) {
        List<Long> shifts = shifts();
        for (int position = 0; position < shifts.size(); position++) {
            if (shifts.get(position) != 0) {
                sums.get(position).shift(changedRows, shifts.get(position));
            }
        }
        for (Answer answer : pending) {
            add(answer, checkpoint);
        }
        pending = List.of();
        return Arrays.stream(changedRows).allMatch(row -> rows.value(row) >= 0)
                && !SpareCores.forRows(changedRows.length)
                        .map(sums, sum -> sum.finish(changedRows))
                        .contains(false);
    }

    /** Each column is one thread's. */
    private void add(Answer answer, Runnable checkpoint) {
        Workers workers = SpareCores.forRows(answer.rows().length);
        List<Decoded> pages = workers.map(answer.changes().getTotalsList(), page -> decode(page, answer));
        List<Runnable> columns = new ArrayList<>(List.of(() -> pages.forEach(this::addRows)));
        IntStream.range(0, sums.size())
                .forEach(position -> columns.add(() -> pages.forEach(page -> {
                    checkpoint.run();
                    addTotal(page, position);
                })));
        workers.runAll(columns);
    }

    @SuppressWarnings("ArrayRecordComponent")
    private record Decoded(List<Column> columns, int[] rows) {}

    private Decoded decode(ByteString encoded, Answer answer) {
        Page page = PageCodec.decode(encoded, position -> Column.ofNumbers(types.get(position), 0, new long[0], null));
        return new Decoded(page.columns(), answer.rowsOf(page));
    }

    private void addRows(Decoded page) {
        long[] more = page.columns.get(1).values();
        for (int i = 0; i < page.rows.length; i++) {
            rows.add(page.rows[i], more[i]);
        }
    }

    /** A page that was made of plain rows has no extras. Its result is never updated. */
    private void addTotal(Decoded page, int position) {
        List<Column> extras = page.columns.size() == types.size()
                ? page.columns.subList(firstExtras.get(position), firstExtras.get(position + 1))
                : List.of();
        sums.get(position).add(page.rows, page.columns.get(1), page.columns.get(FIRST_TOTAL + position), extras);
    }

    @Override
    public boolean isLive(int row) {
        return !hasKeys || rows.value(row) > 0;
    }

    @Override
    public long sizeBytes() {
        return rows.sizeBytes() + sums.stream().mapToLong(RunningSum::sizeBytes).sum();
    }
}
