package io.minitable.gateway.session;

import io.minitable.scheduling.WorkClock;
import jdk.jfr.Category;
import jdk.jfr.Description;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;
import jdk.jfr.Timespan;

/** For a flight recording: one statement, from its plan to its last row. It has the session of its {@code ShardAnswer}s. */
@Name("minitable.Statement")
@Category("Minitable")
@StackTrace(false)
@SuppressWarnings("UnusedVariable") // The recorder reads the fields.
final class StatementEvent extends Event {
    private final long session;
    private final String text;

    @Timespan
    @Description("The gateway's CPU time")
    private long work;

    StatementEvent(long session, String text) {
        this.session = session;
        this.text = text;
        if (isEnabled()) {
            work = -WorkClock.nanos();
            begin();
        }
    }

    /** Call it on the thread that made the event. */
    void finish() {
        if (isEnabled()) {
            work += WorkClock.nanos();
            commit();
        }
    }
}
