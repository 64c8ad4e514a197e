package io.minitable.workload.run;

import java.io.IOException;
import java.sql.SQLException;
import java.time.Instant;

/** The phases of a workload, in their order. All of them record into one folder. */
interface Phases {
    void create() throws SQLException;

    void load() throws SQLException;

    /** Gets ready, and starts at this date, or at once if it has passed. */
    Run startAt(Instant date) throws IOException, SQLException;

    void verify() throws IOException, SQLException;
}
