package io.minitable.replication.rejoin;

import static com.google.common.base.Preconditions.checkState;

import io.minitable.replication.log.LogEnd;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Every order of events among three voters, within a budget of faults, with the real {@link Rejoin} deciding who joins.
 *
 * <p>Raft is taken as given: any two replicas that have joined may commit a write, after the longer of their logs. So a
 * log is a length, and a write is lost if two can commit while neither has all earlier ones. Any member may seem silent
 * at any time, and a report is as old as the steps that follow it.
 */
final class RejoinModel {
    private static final List<Integer> NODES = List.of(0, 1, 2);
    private static final int MAX_STATES = 1_500_000;

    private final Budget budget;
    private final Bug bug;
    final Set<Reached> reached = EnumSet.noneOf(Reached.class);

    /**
     * How often each thing may happen. Only node 0 goes back to an old copy, and that is one of the starts.
     *
     * @param starts of node 0
     * @param otherStarts of the other two together, and one each at most
     * @param arbiters whether incarnations have tickets
     */
    record Budget(
            int starts, int otherStarts, int fences, int wipes, int damages, boolean oldCopies, boolean arbiters) {}

    /** A promise of the code around the rule, which the model can break. */
    enum Bug {
        NONE,
        A_FENCE_IS_LIFTED_WITHOUT_SPENDING,
        A_TICKET_IS_WON_TWICE,
        INCARNATIONS_ARE_FORGOTTEN_AT_A_START,
        A_COPY_PASSES_FOR_WHOLE,
        DAMAGE_IS_NOT_REPORTED
    }

    enum Reached {
        JOINED_BY_A_FENCE,
        JOINED_BY_A_WHOLE_DISK,
        JOINED_WITH_DAMAGE
    }

    private record Known(long incarnation, long nonce) {}

    private record Disk(int log, int lostEnd, Rejoin.Past past, int ticket, Map<Integer, Known> known) {
        Disk withLog(int length) {
            return new Disk(length, length >= lostEnd ? 0 : lostEnd, past, ticket, known);
        }

        Disk withPast(long incarnation, boolean whole, Set<Long> fenced, int newTicket) {
            return new Disk(log, lostEnd, new Rejoin.Past(incarnation, whole, fenced, past.ticket()), newTicket, known);
        }

        Disk knowing(int node, Known incarnation) {
            Map<Integer, Known> more = new HashMap<>(known);
            more.merge(node, incarnation, (old, next) -> next.incarnation() > old.incarnation() ? next : old);
            return new Disk(log, lostEnd, past, ticket, Map.copyOf(more));
        }
    }

    /** {@code spent} is the highest of its tickets that the arbiters have. It has joined once {@code rejoin} is empty. */
    private record Node(Disk disk, Optional<Rejoin> rejoin, long nonce, int spent) {
        Node with(Disk changed) {
            return new Node(changed, rejoin, nonce, spent);
        }

        boolean fences(int other) {
            return rejoin.isEmpty() && disk.past().fenced().contains((long) other);
        }

        Known self() {
            return new Known(rejoin.map(Rejoin::incarnation).orElse(disk.past().incarnation()), nonce);
        }
    }

    private record Used(int writes, int starts, int fences, int damages) {}

    private record State(List<Node> nodes, int wiped, Optional<Disk> copy, Used used) {
        State with(int index, Node node) {
            List<Node> changed = new ArrayList<>(nodes);
            changed.set(index, node);
            return new State(List.copyOf(changed), wiped, copy, used);
        }

        State using(int writes, int starts, int fences, int damages) {
            Used more =
                    new Used(used.writes + writes, used.starts + starts, used.fences + fences, used.damages + damages);
            return new State(nodes, wiped, copy, more);
        }
    }

    private record Step(State from, String what) {}

    RejoinModel(Budget budget, Bug bug) {
        this.budget = budget;
        this.bug = bug;
    }

    /** The shortest run that loses a write, if there is one. */
    Optional<List<String>> findLoss() {
        Rejoin.Past first = new Rejoin.Past(
                Rejoin.FIRST, false, Set.of(), budget.arbiters() ? Rejoin.Ticket.NOT_WON : Rejoin.Ticket.NONE);
        Node founder = new Node(new Disk(0, 0, first, 1, Map.of()), Optional.empty(), 0, 0);
        State start = new State(List.of(founder, founder, founder), -1, Optional.empty(), new Used(0, 0, 0, 0));
        Map<State, Step> seen = new HashMap<>(Map.of(start, new Step(start, "found")));
        Queue<State> open = new ArrayDeque<>(List.of(start));
        while (!open.isEmpty()) {
            State state = open.remove();
            checkState(seen.size() < MAX_STATES, "the model is too large for %s", budget);
            if (losesAWrite(state)) {
                List<String> run = new ArrayList<>();
                for (State at = state; !at.equals(start); at = seen.get(at).from()) {
                    run.add(seen.get(at).what());
                }
                return Optional.of(run.reversed());
            }
            steps(state, (what, next) -> {
                if (seen.putIfAbsent(next, new Step(state, what)) == null) {
                    open.add(next);
                }
            });
        }

        return Optional.empty();
    }

    private static boolean losesAWrite(State state) {
        return NODES.stream()
                .anyMatch(one -> NODES.stream()
                        .anyMatch(other -> mayCommit(state, one, other)
                                && longerLog(state, one, other) < state.used().writes()));
    }

    private static boolean mayCommit(State state, int one, int other) {
        Node first = state.nodes().get(one);
        Node second = state.nodes().get(other);
        return one < other
                && mayTalk(state, one, other)
                && first.rejoin().isEmpty()
                && second.rejoin().isEmpty();
    }

    private static boolean mayTalk(State state, int one, int other) {
        return one != other
                && one != state.wiped()
                && other != state.wiped()
                && !state.nodes().get(one).fences(other)
                && !state.nodes().get(other).fences(one);
    }

    private static int longerLog(State state, int one, int other) {
        return Math.max(
                state.nodes().get(one).disk().log(),
                state.nodes().get(other).disk().log());
    }

    private void steps(State state, BiConsumer<String, State> next) {
        for (int index : NODES) {
            if (index == state.wiped()) {
                continue;
            }
            faults(state, index, next);
            state.nodes().get(index).rejoin().ifPresent(rejoin -> recover(state, index, rejoin, next));
            fences(state, index, next);
            if (state.nodes().get(index).rejoin().isPresent()) {
                NODES.stream()
                        .filter(other -> mayTalk(state, index, other))
                        .forEach(other -> next.accept(
                                index + " copies " + other, withLog(state, index, longerLog(state, index, other))));
            }
        }
        // One write is enough, and it is lost only if node 0 took part. The other two are alike.
        if (mayCommit(state, 0, 1) && state.used().writes() == 0) {
            next.accept("0 and 1 commit", withLog(withLog(state, 0, 1), 1, 1).using(1, 0, 0, 0));
        }
    }

    private static State withLog(State state, int index, int length) {
        Node node = state.nodes().get(index);
        return state.with(index, node.with(node.disk().withLog(length)));
    }

    private void faults(State state, int index, BiConsumer<String, State> next) {
        Node node = state.nodes().get(index);
        Disk disk = node.disk();
        if (budget.wipes() > 0 && state.wiped() < 0 && index != 0) {
            next.accept(index + " is emptied", new State(state.nodes(), index, state.copy(), state.used()));
        }
        if (node.nonce() == (index == 0 ? budget.starts() : 1)
                || (index != 0 && state.used().starts() == budget.otherStarts())) {
            return;
        }
        Disk whole = node.rejoin().isPresent() ? disk : closed(disk);
        next.accept(index + " loses power", start(state, index, disk));
        next.accept(index + " restarts with a whole disk", start(state, index, whole));
        if (state.used().damages() < budget.damages() && disk.log() > 0) {
            Disk damaged =
                    new Disk(0, bug == Bug.DAMAGE_IS_NOT_REPORTED ? 0 : 1, whole.past(), disk.ticket(), disk.known());
            next.accept(index + " is damaged", start(state, index, damaged).using(0, 0, 0, 1));
        }
        if (index == 0 && budget.oldCopies()) {
            Disk copy = bug == Bug.A_COPY_PASSES_FOR_WHOLE ? whole : disk;
            if (state.copy().isEmpty() && state.used().writes() == 0) {
                next.accept("0 is copied", new State(state.nodes(), state.wiped(), Optional.of(copy), state.used()));
            } else if (state.copy().isPresent()) {
                next.accept(
                        "0 goes back to the copy", start(state, 0, state.copy().get()));
            }
        }
    }

    private static Disk closed(Disk disk) {
        return disk.withPast(disk.past().incarnation(), true, disk.past().fenced(), disk.ticket());
    }

    private State start(State state, int index, Disk disk) {
        Node node = state.nodes().get(index);
        Rejoin rejoin = Rejoin.begin(node.nonce() + 1, disk.past());
        Disk found = bug == Bug.INCARNATIONS_ARE_FORGOTTEN_AT_A_START
                ? new Disk(disk.log(), disk.lostEnd(), disk.past(), disk.ticket(), Map.of())
                : disk;
        State started = state.with(index, new Node(found, Optional.of(rejoin), rejoin.nonce(), node.spent()))
                .using(0, index == 0 ? 0 : 1, 0, 0);
        boolean copyIsOfUse = started.nodes().getFirst().nonce() < budget.starts();
        return new State(started.nodes(), state.wiped(), state.copy().filter(_ -> copyIsOfUse), started.used());
    }

    private void fences(State state, int index, BiConsumer<String, State> next) {
        Node node = state.nodes().get(index);
        Disk disk = node.disk();
        long incarnation = disk.past().incarnation();
        if (node.rejoin().isPresent() || !budget.arbiters()) {
            return;
        }
        for (int other : NODES) {
            if (other != index && state.used().fences() < budget.fences()) {
                Set<Long> fenced = new HashSet<>(disk.past().fenced());
                fenced.add((long) other);
                Disk stored = disk.withPast(incarnation, false, Set.copyOf(fenced), disk.ticket());
                next.accept(
                        index + " fences " + other,
                        state.with(index, node.with(stored)).using(0, 0, 1, 0));
            }
        }
        if (!disk.past().fenced().isEmpty()) {
            int spent = bug == Bug.A_FENCE_IS_LIFTED_WITHOUT_SPENDING ? node.spent() : disk.ticket();
            Disk lifted = disk.withPast(incarnation, false, Set.of(), disk.ticket() + 1);
            next.accept(
                    index + " lifts its fences",
                    state.with(index, new Node(lifted, node.rejoin(), node.nonce(), spent)));
        }
    }

    private void recover(State state, int index, Rejoin rejoin, BiConsumer<String, State> next) {
        Node node = state.nodes().get(index);
        Disk disk = node.disk();
        // Spending a ticket without joining only keeps others from winning it.
        boolean wins = budget.arbiters() && (disk.ticket() > node.spent() || bug == Bug.A_TICKET_IS_WON_TWICE);
        List<Rejoin.Member> others = new ArrayList<>();
        for (int other : NODES) {
            if (mayTalk(state, index, other)) {
                next.accept(index + " hears from " + other, inquire(state, index, rejoin, other));
            }
            if (other != index) {
                others.add(new Rejoin.Member(other, true, true, true, other == state.wiped()));
            }
        }
        Rejoin.Loss loss = disk.lostEnd() > 0 ? Rejoin.Loss.ENTRIES : Rejoin.Loss.NONE;
        Rejoin.View view = new Rejoin.View(new LogEnd(1, disk.log()), loss, Rejoin.Origin.UNKNOWN, true, others);
        if ((wins ? rejoin.winTicket(false) : rejoin).waitingFor(view).isEmpty()) {
            int spent = wins && rejoin.leavesOut(view) ? disk.ticket() : node.spent();
            if (rejoin.leavesOut(view)) {
                reached.add(disk.past().whole() ? Reached.JOINED_BY_A_WHOLE_DISK : Reached.JOINED_BY_A_FENCE);
            } else if (state.used().damages() > 1) {
                reached.add(Reached.JOINED_WITH_DAMAGE);
            }
            Disk opened = new Disk(disk.log(), 0, disk.past(), disk.ticket(), disk.known())
                    .withPast(rejoin.incarnation(), false, Set.of(), Math.max(disk.ticket(), node.spent()) + 1);
            next.accept(index + " joins", state.with(index, new Node(opened, Optional.empty(), node.nonce(), spent)));
        }
    }

    private static State inquire(State state, int index, Rejoin rejoin, int other) {
        Node asker = state.nodes().get(index);
        Node reporter = state.nodes().get(other);
        Disk reported = reporter.disk().knowing(index, asker.self());
        int third = 3 - index - other;
        Disk learned = asker.disk().knowing(other, reporter.self());
        if (reported.known().containsKey(third)) {
            learned = learned.knowing(third, reported.known().get(third));
        }
        Known stored = reported.known().get(index);
        Rejoin heard = rejoin.hear(
                other,
                new Rejoin.Report(
                        new LogEnd(1, reported.log()), reported.lostEnd() > 0, stored.incarnation(), stored.nonce()));
        return state.with(other, reporter.with(reported))
                .with(index, new Node(learned, Optional.of(heard), asker.nonce(), asker.spent()));
    }
}
