package io.minitable.tablet.replica;

import io.minitable.protocol.CheckLeadersRequest;
import io.minitable.protocol.TabletDescriptor;
import io.minitable.rpc.Environment;
import io.minitable.rpc.Loop;
import io.minitable.rpc.cluster.Cluster;
import io.minitable.rpc.cluster.ControllerChannel;
import io.minitable.rpc.methods.TabletAdminMethods;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the controllers compare each new leader with their directory. Old copies of a tablet's former servers can elect one, and
 * nothing in their group tells them that the keys have gone on. Only a <em>confirmed</em> leader feeds samples and witnesses.
 * A <em>superseded</em> one serves nothing. One that has had no answer serves, since writes need no controllers,
 * unless its server has just started and does hear them, or {@link PeerChecks} object.
 */
public final class LeaderChecks {
    private static final Logger LOG = LoggerFactory.getLogger(LeaderChecks.class);
    private static final Duration INTERVAL = Duration.ofSeconds(1);
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(500);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final int MAX_PER_REQUEST = 500;

    /** Old copies have elected a leader by then. Later failovers wait for no controller. */
    private static final Duration DOUBT_AFTER_A_START = Duration.ofSeconds(30);

    /** Controllers that went back in time learn only later what they had forgotten, so all are checked once in so many turns. */
    private static final int TURNS_FOR_ALL = 30;

    private final Loop loop;
    private final ControllerChannel controllers;
    private final Replicas replicas;
    private final Runnable onConfirmed;
    private final SequencedSet<Replica> due = new LinkedHashSet<>();
    private long turns;
    private boolean busy;

    /**
     * What the controllers said of one leadership.
     *
     * @param jumps those of the node's clock, since a process that is restored with its memory leads on in its old term
     */
    record Verdict(long term, int jumps, boolean superseded) {}

    private record Question(Replica replica, TabletDescriptor tablet, long term, int jumps) {}

    public LeaderChecks(Environment environment, Cluster cluster, Replicas replicas, Runnable onConfirmed) {
        this.onConfirmed = onConfirmed;
        this.loop = environment.loop();
        this.controllers = new ControllerChannel(environment, cluster);
        this.replicas = replicas;
    }

    public void start() {
        replicas.all().forEach(replica -> replica.setMayBeAnOldCopy(true));
        loop.schedule(DOUBT_AFTER_A_START, () -> replicas.all().forEach(replica -> replica.setMayBeAnOldCopy(false)));
        replicas.peerChecks().start();
        replicas.onChange(this::askSoon);
        replicas.time().onJump(this::askSoon);
        loop.every(INTERVAL, () -> {
            boolean all = ++turns % TURNS_FOR_ALL == 0;
            replicas.elected().stream()
                    .filter(replica -> all || replica.isSuperseded())
                    .forEach(due::add);
            askSoon();
        });
    }

    private void askSoon() {
        if (!busy) {
            busy = true;
            loop.execute(this::ask);
        }
    }

    private void ask() {
        due.removeIf(replica -> !replica.isElected());
        replicas.leading().stream().filter(replica -> !replica.isConfirmed()).forEach(due::addFirst);
        List<Question> questions = due.stream()
                .limit(MAX_PER_REQUEST)
                .map(replica -> new Question(
                        replica,
                        replica.descriptor(),
                        replica.group().term(),
                        replicas.time().jumps()))
                .toList();
        if (questions.isEmpty()) {
            busy = false;
            return;
        }
        CheckLeadersRequest request = CheckLeadersRequest.newBuilder()
                .addAllTablets(questions.stream().map(Question::tablet).toList())
                .build();
        controllers.call(TabletAdminMethods.CHECK_LEADERS, request, TIMEOUT).whenComplete((answer, failure) -> {
            if (failure == null) {
                questions.forEach(question ->
                        take(question, answer.getSupersededTabletIdsList().contains(question.tablet.getTabletId())));
                loop.execute(this::ask);
            } else {
                loop.schedule(PAUSE_AFTER_FAILURE, this::ask);
            }
        });
    }

    private void take(Question question, boolean superseded) {
        Replica replica = question.replica;
        // The directory may have heard of a change that this leader made while the question was on its way.
        if (!replica.isElected() || (superseded && !replica.descriptor().equals(question.tablet))) {
            return;
        }
        due.remove(replica);
        boolean wasSuperseded = replica.isSuperseded();
        boolean wasConfirmed = replica.isConfirmed();
        replica.take(new Verdict(question.term, question.jumps, superseded));
        if (replica.isConfirmed() && !wasConfirmed) {
            onConfirmed.run();
        }
        if (replica.isSuperseded() != wasSuperseded) {
            if (superseded) {
                LOG.warn(
                        "Tablet {} is from before a split, a merge or a move, so it serves nothing here", replica.id());
            }
            replicas.changed();
        }
    }
}
