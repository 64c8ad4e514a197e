package io.minitable.scheduling;

import io.minitable.protocol.QueryPage;
import jdk.jfr.Category;
import jdk.jfr.Description;
import jdk.jfr.Event;
import jdk.jfr.Name;
import jdk.jfr.StackTrace;
import jdk.jfr.Timespan;
import org.jspecify.annotations.Nullable;

/** For a flight recording: a partial query on its server, from its arrival to its first page. */
@Name("minitable.PartialQuery")
@Category("Minitable")
@StackTrace(false)
@SuppressWarnings("UnusedVariable") // The recorder reads the fields.
final class PartialQueryEvent extends Event {
    private final long queryId;
    private final transient long arrivedNanos = System.nanoTime();

    @Timespan
    @Description("From its arrival until the server had the rows as of its watermark")
    private long admitted;

    @Timespan
    @Description("From its arrival until a thread began the page, in its turn and after any build that it shares")
    private long begun;

    @Timespan
    @Description("The CPU time of all the threads that worked on the page")
    private long work;

    PartialQueryEvent(long queryId) {
        this.queryId = queryId;
        begin();
    }

    void admit() {
        admitted = System.nanoTime() - arrivedNanos;
    }

    void beginPage() {
        begun = System.nanoTime() - arrivedNanos;
    }

    void finish(@Nullable QueryPage page) {
        work = page == null ? 0 : page.getWorkNanos();
        commit();
    }
}
