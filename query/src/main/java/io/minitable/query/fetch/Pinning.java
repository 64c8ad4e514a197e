package io.minitable.query.fetch;

import io.minitable.client.Table;
import io.minitable.client.TabletCall;
import io.minitable.core.Key;
import io.minitable.core.KeyRange;
import io.minitable.core.KeyRangeMap;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.protocol.Empty;
import io.minitable.protocol.PinRequest;
import io.minitable.protocol.PinResponse;
import io.minitable.protocol.PinStep;
import io.minitable.protocol.TabletRoute;
import io.minitable.rpc.Messages;
import io.minitable.rpc.methods.TabletMethods;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * One attempt at a snapshot. Every tablet first holds its state and tells its time. No acknowledged write is above the
 * highest of those times, and every tablet is then fixed at it, or at the start of a name if that is later. No write waits.
 */
final class Pinning {
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(1);
    /** A timestamp that another tablet has given out can be a little ahead of these. */
    private static final long MAX_LEAD_MICROS = 100_000;
    /** The rounds before this one go by the client's routes, which redirects bring up to date. */
    private static final int ROUND_THAT_ASKS = 2;

    private final Leases.Lease lease;
    private final Cancellation cancellation;
    private final long yieldNanos;
    private final ExtraTables extras;
    private final Map<Long, Held> held = new LinkedHashMap<>();
    private final Map<Long, KeyRangeMap<Long>> coveredByTable = new HashMap<>();

    private record Target(Table table, Key key) {}

    private record Held(Table table, PinResponse answer) {
        KeyRange keys() {
            return Messages.range(answer.getTablet().getKeys());
        }
    }

    private record Unfixed(Table table, KeyRange range) {}

    /** @param patience for how long it holds some tablets while a server has no room for the others */
    Pinning(Leases.Lease lease, Duration patience, ExtraTables extras, Cancellation cancellation) {
        this.extras = extras;
        this.yieldNanos = System.nanoTime() + patience.toNanos();
        this.lease = lease;
        this.cancellation = cancellation;
    }

    /**
     * Empty if a tablet has dropped its pin, and another attempt is needed.
     *
     * @param trustsRoutes whether keys that are believed to lie in one tablet are pinned in one step
     */
    Optional<Snapshot> run(List<Snapshots.Wanted> wanted, OptionalLong at, boolean trustsRoutes) {
        List<Target> targets = uncovered(wanted, 0);
        boolean inOneStep = trustsRoutes && targets.size() == 1 && at.isEmpty();
        PinStep.Builder hold = inOneStep
                ? PinStep.newBuilder().setHoldAndFix(Empty.getDefaultInstance())
                : PinStep.newBuilder().setHold(Empty.getDefaultInstance());
        for (int round = 1; !targets.isEmpty(); round++) {
            if ((inOneStep && round > 1) || !hold(targets, hold)) {
                return Optional.empty();
            }
            targets = uncovered(wanted, round);
        }
        long latest = held.values().stream()
                .mapToLong(tablet -> tablet.answer().getAt())
                .max()
                .orElseThrow();
        long now = Math.max(latest, wanted.getFirst().table().latestStart());
        if (inOneStep && now > latest) {
            return Optional.empty();
        }
        at.ifPresent(timestamp -> requireReadable(timestamp, now));
        long timestamp = at.orElse(now);
        return inOneStep || fix(timestamp) ? Optional.of(new Snapshot(lease, timestamp, answers())) : Optional.empty();
    }

    private List<Target> uncovered(List<Snapshots.Wanted> wanted, int round) {
        List<Target> targets = new ArrayList<>();
        Map<Long, KeyRangeMap<Boolean>> gapsByTable = new LinkedHashMap<>();
        Map<Long, Table> tables = new HashMap<>();
        for (Snapshots.Wanted each : wanted) {
            if (extras.isLeftOut(each.table())) {
                continue;
            }
            tables.put(each.table().id(), each.table());
            KeyRangeMap<Boolean> gaps = gapsByTable.computeIfAbsent(each.table().id(), _ -> new KeyRangeMap<>());
            each.ranges().forEach(range -> covered(each.table()).gaps(range).forEach(gap -> gaps.put(gap, true)));
        }
        tables.values().stream().sorted(Comparator.comparingLong(Table::id)).forEach(table -> {
            List<KeyRange> gaps = gapsByTable.getOrDefault(table.id(), new KeyRangeMap<>()).parts().stream()
                    .map(KeyRangeMap.Part::range)
                    .toList();
            if (!gaps.isEmpty()) {
                Cuts cuts = new Cuts(table, gaps, cancellation);
                if (round == ROUND_THAT_ASKS) {
                    cuts.refine(table, cancellation);
                }
                cuts.firstKeys(gaps).forEach(key -> targets.add(new Target(table, key)));
            }
        });
        return targets;
    }

    private KeyRangeMap<Long> covered(Table table) {
        return coveredByTable.computeIfAbsent(table.id(), _ -> new KeyRangeMap<>());
    }

    private boolean hold(List<Target> targets, PinStep.Builder step) {
        List<PinResponse> answers = commit(targets, step);
        for (int i = 0; i < answers.size(); i++) {
            Table table = targets.get(i).table();
            if (extras.isLeftOut(table)) {
                continue;
            } else if (!answers.get(i).hasTablet()) {
                extras.noteSetback(table);
                return false;
            }
            TabletRoute tablet = answers.get(i).getTablet();
            lease.add(tablet);
            // Several targets can reach one tablet, which may split between its answers.
            held.merge(
                    tablet.getTabletId(),
                    new Held(table, answers.get(i)),
                    (one, other) -> other.keys().encloses(one.keys()) ? other : one);
            covered(table).put(Messages.range(tablet.getKeys()), tablet.getTabletId());
        }
        return true;
    }

    private void requireReadable(long timestamp, long now) {
        if (timestamp > now + MAX_LEAD_MICROS) {
            throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                    "the source cannot be read at %d, as its time is only %d".formatted(timestamp, now),
                    "Timestamps are microseconds since 1970.");
        }
        for (Held tablet : held.values()) {
            if (tablet.answer().getUnchangedSince() > timestamp) {
                throw SqlState.NOT_IN_PREREQUISITE_STATE.error(
                        "table \"%s\" has changed since %d, and the source keeps no old versions"
                                .formatted(tablet.table().name(), timestamp),
                        "Read a sample of it, which may be of 100%, or RESET minitable.read_at.");
            }
        }
    }

    /** A tablet that has split meanwhile answers for its left half. Its child holds the rest, and is fixed in a further round. */
    private boolean fix(long timestamp) {
        List<Unfixed> left = held.values().stream()
                .map(tablet -> new Unfixed(tablet.table(), tablet.keys()))
                .toList();
        held.clear();
        while (!left.isEmpty()) {
            List<PinResponse> answers = commit(
                    left.stream()
                            .map(keys -> new Target(keys.table, keys.range.start()))
                            .toList(),
                    PinStep.newBuilder().setFixAt(timestamp));
            List<Unfixed> rest = new ArrayList<>();
            for (int i = 0; i < answers.size(); i++) {
                Unfixed asked = left.get(i);
                if (extras.isLeftOut(asked.table)) {
                    continue;
                }
                TabletRoute tablet = answers.get(i).getTablet();
                KeyRange fixed = Messages.range(tablet.getKeys());
                // After a merge, the answer can be a neighbour's for its own keys.
                if (!answers.get(i).hasTablet() || !fixed.contains(asked.range.start())) {
                    extras.noteSetback(asked.table);
                    return false;
                }
                lease.add(tablet);
                held.put(tablet.getTabletId(), new Held(asked.table, answers.get(i)));
                if (!fixed.encloses(asked.range)) {
                    rest.add(new Unfixed(asked.table, new KeyRange(fixed.end(), asked.range.end())));
                }
            }
            left = rest;
        }
        return true;
    }

    private List<PinResponse> answers() {
        return held.values().stream().map(Held::answer).toList();
    }

    private List<PinResponse> commit(List<Target> targets, PinStep.Builder unnamed) {
        PinStep step = unnamed.setPinId(lease.id()).build();
        List<CompletableFuture<PinResponse>> calls =
                targets.stream().map(target -> call(target, step)).toList();
        try {
            long sentNanos = System.nanoTime();
            List<PinResponse> answers = new ArrayList<>();
            for (int i = 0; i < calls.size(); i++) {
                answers.add(extras.await(targets.get(i).table(), calls.get(i), sentNanos, cancellation));
            }
            held.values().removeIf(tablet -> extras.isLeftOut(tablet.table()));
            return answers;
        } finally {
            calls.forEach(call -> call.cancel(false));
        }
    }

    private CompletableFuture<PinResponse> call(Target target, PinStep step) {
        return target.table()
                .call(new TabletCall<>(
                        target.key(),
                        TabletMethods.PIN,
                        tablet -> {
                            lease.add(tablet);
                            return PinRequest.newBuilder()
                                    .setTableId(target.table().id())
                                    .setTabletId(tablet.getTabletId())
                                    .setKey(target.key().toByteString())
                                    .setStep(step)
                                    .build();
                        },
                        response -> Optional.of(response.getRedirect()).filter(_ -> response.hasRedirect()),
                        ANSWER_TIMEOUT,
                        refusal -> isForWantOfRoom(refusal) && System.nanoTime() - yieldNanos > 0));
    }

    static boolean isForWantOfRoom(MinitableException refusal) {
        return TabletMethods.NO_ROOM_FOR_PIN.equals(refusal.hint());
    }
}
