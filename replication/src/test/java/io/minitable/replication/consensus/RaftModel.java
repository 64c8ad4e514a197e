package io.minitable.replication.consensus;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableMap;
import io.minitable.protocol.GroupEntry;
import io.minitable.replication.consensus.ModelNode.Action;
import io.minitable.replication.consensus.ModelNode.Input;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Runs three real cores through every order of a few events. Each link holds its latest batch, which may arrive any number
 * of times or never, and a node's present beat may arrive at any time.
 */
public final class RaftModel {
    private static final int NODES = 3;

    private final Set<State> seen = new HashSet<>();
    private final Queue<State> open = new ArrayDeque<>();

    /** How many of each event may happen. {@code NOTHING} counts the crashes. */
    public enum Budget {
        ELECTIONS(false, Map.of(Action.TIME_OUT, 2)),
        A_CRASH_IN_AN_ELECTION(false, Map.of(Action.TIME_OUT, 1, Action.NOTHING, 1)),
        A_WRITE_AND_A_CRASH(true, Map.of(Action.TIME_OUT, 1, Action.PROPOSE, 1, Action.NOTHING, 1)),
        A_READ(true, Map.of(Action.TIME_OUT, 1, Action.READ, 1)),
        A_CLOSED_TIME(true, Map.of(Action.TIME_OUT, 1, Action.RAISE_FLOOR, 1)),
        CHANGES_OF_MEMBERS(true, Map.of(Action.TIME_OUT, 2, Action.REMOVE_A_VOTER, 2));

        private final boolean startsWithLeader;
        private final ImmutableMap<Action, Integer> events;

        Budget(boolean startsWithLeader, Map<Action, Integer> events) {
            this.startsWithLeader = startsWithLeader;
            this.events = ImmutableMap.copyOf(events);
        }
    }

    /**
     * @param committed the longest history that any node has known to be committed
     * @param closedTerm the earliest term in which a leader has closed the time 1, or 0
     * @param readIndex how much was committed when the read began
     */
    private record State(
            List<ModelNode> nodes,
            List<CoreNode.Batch> links,
            Map<Action, Integer> budget,
            List<GroupEntry> committed,
            long closedTerm,
            long readIndex) {}

    private RaftModel() {}

    /** Gives the number of states. Throws at the first that breaks a promise. */
    public static int explore(Budget budget) {
        List<ModelNode> nodes = LongStream.rangeClosed(1, NODES)
                .mapToObj(id -> ModelNode.start(id, CoreNode.voters(1, 2, 3)))
                .toList();
        State start = new State(nodes, Collections.nCopies(NODES * NODES, null), Map.of(), List.of(), 0, 0);
        start = budget.startsWithLeader ? elect(start) : start;
        RaftModel model = new RaftModel();
        model.open.add(new State(start.nodes, start.links, budget.events, start.committed, 0, 0));
        while (!model.open.isEmpty()) {
            model.expand(model.open.remove());
        }
        return model.seen.size();
    }

    private static State elect(State start) {
        State state = after(start, 0, new Input(Action.TIME_OUT, null, false));
        for (int pass = 0; pass < 6; pass++) {
            state = pass == 4 ? after(state, 0, new Input(Action.HEARTBEAT, null, false)) : state;
            for (int link = 0; link < NODES * NODES; link++) {
                CoreNode.Batch batch = state.links.get(link);
                state = batch == null ? state : after(state, link % NODES, new Input(Action.DELIVER, batch, false));
            }
        }
        checkState(state.committed.size() == 2, "the first election failed");
        return state;
    }

    private void expand(State state) {
        for (int node = 0; node < NODES; node++) {
            CoreNode core = state.nodes.get(node).core;
            for (int from = 0; from < NODES; from++) {
                CoreNode.Batch batch = state.links.get(from * NODES + node);
                if (batch != null) {
                    visit(state, node, Action.DELIVER, batch);
                }
                if (from != node
                        && (state.budget.containsKey(Action.READ) || state.budget.containsKey(Action.RAISE_FLOOR))) {
                    visit(state, node, Action.DELIVER, state.nodes.get(from).beat(core.id));
                }
            }
            for (Action action : Action.values()) {
                if (state.budget.getOrDefault(action, 0) > 0 && isPossible(action, core)) {
                    visit(state, node, action, null);
                }
            }
        }
    }

    private static boolean isPossible(Action action, CoreNode core) {
        return switch (action) {
            case PROPOSE, READ, HEARTBEAT, RAISE_FLOOR -> core.raft.leader() != null;
            case REMOVE_A_VOTER ->
                core.mayChangeMembers() && core.log.effectiveMembers().getVotersCount() > 1;
            case DELIVER, TIME_OUT, NOTHING -> true;
        };
    }

    private void visit(State state, int node, Action action, CoreNode.Batch batch) {
        if (action != Action.NOTHING) {
            visit(after(state, node, new Input(action, batch, false)));
        }
        if (state.budget.getOrDefault(Action.NOTHING, 0) > 0) {
            visit(after(state, node, new Input(action, batch, true)));
        }
    }

    private void visit(State state) {
        if (seen.add(state)) {
            open.add(state);
            checkState(seen.size() < 1_500_000, "the budget allows too many states");
        }
    }

    private static State after(State state, int node, Input input) {
        ModelNode.Step step = state.nodes.get(node).step(input);
        List<ModelNode> nodes = new ArrayList<>(state.nodes);
        nodes.set(node, step.next());
        List<CoreNode.Batch> links = new ArrayList<>(state.links);
        step.sent().forEach(batch -> links.set(node * NODES + (int) batch.to() - 1, batch));
        Map<Action, Integer> budget = new EnumMap<>(Action.class);
        state.budget.forEach((action, left) -> budget.put(
                action, action == input.action() || (action == Action.NOTHING && input.crashes()) ? left - 1 : left));

        CoreNode core = step.next().core;
        int shared = (int) Math.min(core.log.commitIndex(), state.committed.size());
        checkState(core.log.between(0, shared).equals(state.committed.subList(0, shared)), "two histories");
        List<GroupEntry> committed =
                core.log.commitIndex() > shared ? core.log.between(0, core.log.commitIndex()) : state.committed;
        long readIndex = input.action() == Action.READ ? committed.size() : state.readIndex;
        long confirmedIndex = step.next().confirmedReadIndex;
        checkState(confirmedIndex == 0 || confirmedIndex >= readIndex, "a stale read");
        boolean closes = core.closedTime() > 0;
        long closedTerm = closes && (state.closedTerm == 0 || core.log.term() < state.closedTerm)
                ? core.log.term()
                : state.closedTerm;
        State next = new State(nodes, links, budget, committed, closedTerm, readIndex);
        check(next, core);
        return next;
    }

    private static void check(State state, CoreNode changed) {
        checkState(
                state.closedTerm == 0
                        || state.nodes.stream()
                                .map(node -> node.core)
                                .noneMatch(core -> core.raft.leader() != null
                                        && core.log.term() >= state.closedTerm
                                        && core.floor == 0),
                "a leader may write below a closed time");
        if (changed.raft.leader() != null) {
            checkState(
                    state.nodes.stream()
                            .map(node -> node.core)
                            .noneMatch(other -> other.id != changed.id
                                    && other.raft.leader() != null
                                    && other.log.term() == changed.log.term()),
                    "two leaders in one term");
            GroupEntry last = state.committed.getLast();
            checkState(
                    changed.log.term() <= Terms.number(last.getTerm())
                            || changed.log.matches(last.getIndex(), last.getTerm()),
                    "a leader lacks a committed entry");
        }
    }
}
