package io.minitable.rpc;

import java.util.ArrayList;
import java.util.List;

/**
 * While requests of no {@link Urgency} are plentiful, has the sockets that carry them read only once a turn. Their packets then
 * wake no thread, each stage of the work runs for many requests while its code is in the processor's cache, and all other sockets,
 * such as those of replication and of ticks, go first. When such requests become few, every socket is read promptly again.
 *
 * <p>On the loop only, but for {@link #isOn}.
 */
public final class ReadTurns {
    /** The rate of requests is judged over so many turns. */
    private static final int JUDGED_TURNS = 32;

    private final Loop loop;
    private final Rpc rpc;
    private final long intervalNanos;
    private final double leastRequestsATurn;
    private final Pace pace;
    private List<Runnable> due = new ArrayList<>();
    private long judgedNanos;
    private long requests;
    private boolean isWanted;
    private volatile boolean isOn;

    /**
     * @param intervalNanos 0 for no turns ever
     * @param leastRequestsATurn turns begin at this rate, and end at half of it
     * @param pace for the same interval, and used by nothing else
     */
    public ReadTurns(Environment environment, long intervalNanos, int leastRequestsATurn, Pace pace) {
        this.loop = environment.loop();
        this.rpc = environment.rpc();
        this.intervalNanos = intervalNanos;
        this.leastRequestsATurn =
                leastRequestsATurn * environment.settings().count("rpc.turn_threshold_percent", 100) / 100.0;
        this.pace = pace;
        this.judgedNanos = loop.nanoTime();
    }

    /** Counts a request that can wait for a turn. */
    public void noteRequest() {
        requests++;
        if (!isOn && intervalNanos > 0 && isWanted()) {
            isOn = true;
            awaitTurn();
        }
    }

    /** While it is true, the loop wakes within an interval. Any thread may ask. */
    public boolean isOn() {
        return isOn;
    }

    /** Runs the task right after the sockets have next been read. Only while {@link #isOn}. */
    public void afterNextReading(Runnable task) {
        due.add(task);
    }

    private boolean isWanted() {
        long nowNanos = loop.nanoTime();
        long turns = (nowNanos - judgedNanos) / intervalNanos;
        if (turns >= JUDGED_TURNS) {
            isWanted = (isOn ? 2 : 1) * requests >= turns * leastRequestsATurn;
            judgedNanos = nowNanos;
            requests = 0;
        }
        return isWanted;
    }

    private void awaitTurn() {
        pace.markBusy();
        pace.atNextTurn(this::turn);
    }

    private void turn() {
        rpc.readWaitingSockets();
        if (isWanted()) {
            awaitTurn();
        } else {
            isOn = false;
            rpc.readAllPromptly();
        }
        List<Runnable> tasks = due;
        due = new ArrayList<>();
        tasks.forEach(Runnable::run);
    }
}
