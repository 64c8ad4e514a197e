package io.minitable.query.execute;

import com.google.common.hash.Hashing;
import io.minitable.core.MinitableException;
import io.minitable.core.SqlState;
import io.minitable.duckdb.worker.WorkerSession;
import io.minitable.protocol.WorkerPage;

/** The pages of a query in a worker. A query that reads nothing can leave its worker, and be run again up to where it was. */
final class ResultPages {
    private static final int MAX_LOSSES_FOR_A_PAGE = 3;

    private final WorkerSession session;
    private final String sql;
    private final boolean isRepeatable;
    private boolean mayRepeat;
    private boolean hasLeft;
    private Progress given = Progress.NONE;

    /** The digest shows that a second run has given the same rows. */
    private record Progress(long pages, long digest) {
        static final Progress NONE = new Progress(0, 0);

        Progress after(WorkerPage page) {
            return new Progress(
                    pages + 1,
                    31 * digest
                            + Hashing.farmHashFingerprint64()
                                    .hashBytes(page.toByteArray())
                                    .asLong());
        }
    }

    ResultPages(WorkerSession session, String sql, boolean isRepeatable) {
        this.session = session;
        this.sql = sql;
        this.isRepeatable = isRepeatable;
    }

    WorkerPage first() {
        return counted(session.queryValuePage(sql));
    }

    WorkerPage next() {
        for (int losses = 0; ; losses++) {
            try {
                if (hasLeft) {
                    catchUp();
                }
                return counted(session.nextValuePage());
            } catch (MinitableException failure) {
                if (!mayRepeat || !failure.is(SqlState.OVERLOADED) || losses == MAX_LOSSES_FOR_A_PAGE) {
                    throw failure;
                }
                leave();
            }
        }
    }

    /** Says that no other query needs what the session holds, and tells whether this one can now be repeated. */
    boolean allowRepeats() {
        mayRepeat = isRepeatable;
        return mayRepeat;
    }

    /** Only for a query that may be repeated. */
    void leave() {
        session.close();
        hasLeft = true;
    }

    private WorkerPage counted(WorkerPage page) {
        if (isRepeatable) {
            given = given.after(page);
        }
        return page;
    }

    private void catchUp() {
        WorkerPage page = session.queryValuePage(sql);
        Progress again = Progress.NONE.after(page);
        while (again.pages < given.pages && page.getMore()) {
            page = session.nextValuePage();
            again = again.after(page);
        }
        if (!again.equals(given)) {
            throw SqlState.OVERLOADED.error(
                    "this query lost its process to another's lack of memory, and could not go on where it was",
                    "Run the query again.");
        }
        hasLeft = false;
    }
}
