package io.minitable.lab.writes;

import java.sql.SQLException;

/** A contender that can keep a sample beside its table. */
interface Sampler extends Contender {
    /** Returns when a 1% sample is complete and follows the source. */
    void createSample() throws SQLException;

    void dropSample() throws SQLException;

    /** May be false while the sample catches up. */
    boolean sampleIsExact() throws SQLException;
}
