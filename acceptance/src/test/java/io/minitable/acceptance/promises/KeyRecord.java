package io.minitable.acceptance.promises;

import io.minitable.acceptance.promises.Ledger.Row;
import io.minitable.acceptance.promises.Write.Outcome;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * All that clients did to one key and saw of it, judged in two orders. In the order of timestamps, each write and each
 * read must follow from the row before. In real time, nothing may fall behind what had already been returned.
 *
 * <p>A write of unknown outcome counts as applied once a read shows its tag. Otherwise it stays hidden, and may explain
 * any later step that it could have caused.
 */
final class KeyRecord {
    private final List<Write> writes = new ArrayList<>();
    private final List<Look> sampleLooks = new ArrayList<>();
    private final List<Look> sourceLooks = new ArrayList<>();

    /** The row as a read showed it, and the timestamp as of which it did. */
    private record Look(Row row, long asOf, Span span) {}

    /** Takes the rows that the key may have held to those that it may hold afterwards. */
    private record Step(long timestamp, Span span, Object event, Function<Row, Stream<Row>> next) {}

    /** Takes the number of writes known to have happened to the number that this call shows, or to -1. */
    private record Call(Span span, Object event, IntUnaryOperator place) {}

    private record Returned(long end, int position) {}

    synchronized void add(Write write) {
        writes.add(write);
    }

    synchronized void sawInSample(Row row, long watermark, Span span) {
        sampleLooks.add(new Look(row, watermark, span));
    }

    synchronized void sawInSource(Row row, Span span) {
        sourceLooks.add(new Look(row, row.timestamp(), span));
    }

    /** The first thing that no correct store could have done, with the writes that came last before it. */
    synchronized Optional<String> findBreak() {
        revealUnknownWrites();
        List<Write> applied = writesThatWere(Outcome.APPLIED)
                .sorted(Comparator.comparingLong(Write::timestamp))
                .toList();
        List<Write> hidden = writesThatWere(Outcome.UNKNOWN).toList();
        return replay(applied, hidden).or(() -> linearize(applied, hidden));
    }

    private Stream<Write> writesThatWere(Outcome outcome) {
        return writes.stream().filter(write -> write.outcome() == outcome);
    }

    private void revealUnknownWrites() {
        Map<Long, Row> byTag = new HashMap<>();
        Stream.concat(sampleLooks.stream(), sourceLooks.stream())
                .forEach(look -> byTag.putIfAbsent(look.row.tag(), look.row));
        writes.replaceAll(write -> {
            Row row = byTag.get(write.request().tag());
            return write.outcome() == Outcome.UNKNOWN && row != null
                    ? new Write(
                            write.request(),
                            Outcome.APPLIED,
                            row.timestamp(),
                            row.hits(),
                            write.span().withoutEnd())
                    : write;
        });
    }

    private Optional<String> replay(List<Write> applied, List<Write> hidden) {
        Stream<Look> dated =
                Stream.concat(sampleLooks.stream(), sourceLooks.stream().filter(look -> look.row.exists()));
        List<Step> steps = Stream.concat(applied.stream().map(KeyRecord::stepOf), dated.map(KeyRecord::stepOf))
                .sorted(Comparator.comparingLong(Step::timestamp))
                .toList();
        Set<Row> possible = Set.of(Row.ABSENT);
        for (Step step : steps) {
            Set<Row> before = possible;
            possible = afterHiddenWrites(before, hidden, step.span).stream()
                    .flatMap(step.next)
                    .collect(Collectors.toSet());
            if (possible.isEmpty()) {
                return describe(step.event + " cannot follow " + before, step.span);
            }
        }
        return Optional.empty();
    }

    private static Step stepOf(Write write) {
        return new Step(
                write.timestamp(),
                write.span(),
                write,
                before -> Stream.of(before)
                        .filter(row -> write.request().appliesTo(row) && row.timestamp() < write.timestamp())
                        .map(row -> write.request().applyTo(row, write.timestamp()))
                        .filter(row -> write.hits() == Write.NOT_RETURNED || write.hits() == row.hits()));
    }

    private static Step stepOf(Look look) {
        return new Step(look.asOf, look.span, look, row -> Stream.of(row).filter(look.row::equals));
    }

    private static Set<Row> afterHiddenWrites(Set<Row> rows, List<Write> hidden, Span until) {
        List<Write> begun =
                hidden.stream().filter(write -> !until.precedes(write.span())).toList();
        Set<Row> reached = new HashSet<>(rows);
        for (int round = 0; round < begun.size(); round++) {
            for (Row row : List.copyOf(reached)) {
                begun.stream()
                        .map(Write::request)
                        .filter(request -> request.appliesTo(row))
                        .forEach(request -> reached.add(request.applyTo(row, 0)));
            }
        }
        return reached;
    }

    private Optional<String> linearize(List<Write> applied, List<Write> hidden) {
        List<Call> calls = new ArrayList<>();
        for (int i = 0; i < applied.size(); i++) {
            int position = i + 1;
            calls.add(new Call(applied.get(i).span(), applied.get(i), reached -> position > reached ? position : -1));
        }
        for (Look look : sourceLooks) {
            Predicate<Row> shown = row -> row.timestamp() == look.row.timestamp();
            List<Write> excuses = look.row.exists() ? List.of() : hidden;
            calls.add(new Call(look.span, look, reached -> place(shown, look.span, reached, applied, excuses)));
        }
        writesThatWere(Outcome.SKIPPED).forEach(write -> {
            Predicate<Row> shown = row -> !write.request().appliesTo(row);
            calls.add(new Call(write.span(), write, reached -> place(shown, write.span(), reached, applied, hidden)));
        });
        calls.sort(Comparator.comparingLong(call -> call.span.start()));
        return inRealTime(calls);
    }

    private Optional<String> inRealTime(List<Call> calls) {
        PriorityQueue<Returned> running = new PriorityQueue<>(Comparator.comparingLong(Returned::end));
        int reached = 0;
        for (Call call : calls) {
            while (!running.isEmpty() && running.element().end < call.span.start()) {
                reached = Math.max(reached, running.remove().position);
            }
            int position = call.place.applyAsInt(reached);
            if (position < 0) {
                return describe(call.event + " is not linearizable", call.span);
            }
            running.add(new Returned(call.span.end(), position));
        }
        return Optional.empty();
    }

    /** The earliest position from {@code reached} on at which the row was as a call showed it. */
    private static int place(Predicate<Row> shown, Span span, int reached, List<Write> applied, List<Write> hidden) {
        for (int position = reached; position <= applied.size(); position++) {
            if (position > reached && span.precedes(applied.get(position - 1).span())) {
                break;
            }
            Row row = position == 0 ? Row.ABSENT : outlineAfter(applied.get(position - 1));
            if (afterHiddenWrites(Set.of(row), hidden, span).stream().anyMatch(shown)) {
                return position;
            }
        }
        return -1;
    }

    /** The row after a write, but for its counter, on which no condition depends. */
    private static Row outlineAfter(Write write) {
        return write.request().kind().removes()
                ? Row.ABSENT
                : new Row(write.request().tag(), 0, write.timestamp());
    }

    private Optional<String> describe(String problem, Span span) {
        return Optional.of(writes.stream()
                .filter(write -> !span.precedes(write.span()) && write.outcome() != Outcome.SKIPPED)
                .sorted(Comparator.comparingLong(write -> -write.span().start()))
                .limit(10)
                .map(write -> "\n    " + write)
                .collect(Collectors.joining("", problem, "")));
    }
}
