package io.minitable.replication.consensus;

import com.google.protobuf.MessageLite;
import io.minitable.protocol.GroupMembers;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/**
 * One state of one real core, for {@link RaftModel}. A core cannot be copied, so a step replays the inputs that led here.
 * Equal states are one object, and each step is worked out once.
 */
final class ModelNode {
    private static final int LONG_AGO_TICKS = 2 * Raft.ELECTION_TICKS;

    final CoreNode core;

    /** The index that the node's read waits for, once the read is confirmed; or else 0. */
    final long confirmedReadIndex;

    private final GroupMembers founders;
    private final List<Input> history;
    private final Map<Object, ModelNode> known;
    private final Map<Input, Step> steps = new HashMap<>();
    private final Map<Long, CoreNode.Batch> beats = new HashMap<>();

    enum Action {
        DELIVER,
        TIME_OUT,
        HEARTBEAT,
        PROPOSE,
        READ,
        RAISE_FLOOR,
        REMOVE_A_VOTER,
        NOTHING
    }

    /** With {@code crashes}, the node sends what it can and loses power before it has synced. */
    record Input(Action action, CoreNode.Batch batch, boolean crashes) {}

    record Step(ModelNode next, List<CoreNode.Batch> sent) {}

    private ModelNode(Replayed replayed, GroupMembers founders, List<Input> history, Map<Object, ModelNode> known) {
        this.core = replayed.core;
        this.founders = founders;
        this.history = history;
        this.known = known;
        Leader leader = core.raft.leader();
        this.confirmedReadIndex =
                leader != null && replayed.readRound != 0 && leader.confirmedRound() >= replayed.readRound
                        ? replayed.readIndex
                        : 0;
    }

    static ModelNode start(long id, GroupMembers founders) {
        return new ModelNode(new Replayed(id, founders), founders, List.of(), new HashMap<>());
    }

    /** The bare beat that the node would send now. */
    CoreNode.Batch beat(long to) {
        return beats.computeIfAbsent(to, _ -> core.batch(to, List.of()));
    }

    Step step(Input input) {
        return steps.computeIfAbsent(input, _ -> {
            Replayed replayed = new Replayed(core.id, founders);
            history.forEach(replayed::take);
            List<CoreNode.Batch> sent = replayed.take(input);
            List<Input> longer = new ArrayList<>(history);
            longer.add(input);
            return new Step(
                    known.computeIfAbsent(fingerprint(replayed), _ -> new ModelNode(replayed, founders, longer, known)),
                    sent);
        });
    }

    /** Every field but those of time, since each input comes long after the last. */
    private static Object fingerprint(Object value) {
        return switch (value) {
            case null -> "null";
            case Number _, Boolean _, MessageLite _ -> value;
            case Object[] array -> fingerprint(Arrays.asList(array));
            case Collection<?> items ->
                items.stream().map(ModelNode::fingerprint).toList();
            case Map<?, ?> map -> {
                Map<Object, Object> copy = new HashMap<>();
                map.forEach((key, item) -> copy.put(key, fingerprint(item)));
                yield copy;
            }
            default ->
                Arrays.stream(value.getClass().getDeclaredFields())
                        .filter(field -> !Modifier.isStatic(field.getModifiers()))
                        .filter(field -> !field.getName().endsWith("Tick")
                                && !field.getName().equals("ticker"))
                        .filter(field -> !field.getName().equals("changed"))
                        .map(field -> fingerprint(read(field, value)))
                        .toList();
        };
    }

    private static Object read(Field field, Object owner) {
        try {
            field.setAccessible(true);
            return field.get(owner);
        } catch (IllegalAccessException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    /** Gives each run of a process other numbers, and every timer its shortest time. */
    private static final class RunNumbers implements RandomGenerator {
        private long next;

        @Override
        public long nextLong() {
            next += 1L << 40;
            return next;
        }

        @Override
        public int nextInt() {
            return 0;
        }

        @Override
        public int nextInt(int lowest, int bound) {
            return lowest;
        }
    }

    private static final class Replayed {
        final CoreNode core;
        long readRound;
        long readIndex;

        Replayed(long id, GroupMembers founders) {
            core = new CoreNode(id, founders, new RunNumbers());
        }

        List<CoreNode.Batch> take(Input input) {
            for (int tick = 0; tick < LONG_AGO_TICKS; tick++) {
                core.ticker.advance();
            }
            Leader leader = core.raft.leader();
            switch (input.action()) {
                case DELIVER -> {
                    Session session = core.hear(input.batch());
                    input.batch().messages().forEach(message -> core.raft.receive(session, message));
                }
                case TIME_OUT -> core.raft.tick();
                case HEARTBEAT -> leader.announceCommit();
                case PROPOSE -> core.propose();
                case READ -> {
                    readRound = leader.beginRound();
                    readIndex = Math.max(core.log.commitIndex(), leader.firstIndex());
                }
                case RAISE_FLOOR -> core.floor = 1;
                case REMOVE_A_VOTER -> {
                    GroupMembers members = core.log.effectiveMembers();
                    leader.changeMembers(Members.without(
                            members,
                            members.getVotersList().reversed().stream()
                                    .filter(voter -> voter.getId() != core.id)
                                    .findFirst()
                                    .orElseThrow()));
                }
                case NOTHING -> {}
            }
            List<CoreNode.Batch> sent = new ArrayList<>(core.emit());
            if (input.crashes()) {
                core.crash();
            } else {
                core.sync();
                sent.addAll(core.emit());
            }
            readRound = core.raft.leader() == null ? 0 : readRound;
            var _ = core.batch(0, List.of());
            return sent;
        }
    }
}
