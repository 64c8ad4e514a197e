package io.minitable.lab.writes;

import io.minitable.workload.crawl.Crawl;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;

/** A system under test. */
interface Contender extends AutoCloseable {
    /** One client, with one batch in flight. */
    interface Session extends AutoCloseable {
        /** Returns when all the edits, whose keys differ, are durable on a majority. */
        void write(List<Edit> edits) throws SQLException;

        @Override
        void close() throws SQLException;
    }

    /** Starts the servers, with an empty table {@code docs}. */
    void start(Crawl crawl) throws IOException, SQLException;

    Session openSession() throws SQLException;

    /** A connection to the source table. */
    Connection connect() throws SQLException;

    /** Returns when a 1% sample is complete and follows the source. */
    void createSample() throws SQLException;

    void dropSample() throws SQLException;

    /** May be false while the sample catches up. */
    boolean sampleIsExact() throws SQLException;

    /** The processes whose CPU time counts, with their descendants, by the name of their job. */
    Map<String, List<ProcessHandle>> servers();

    @Override
    void close() throws IOException;
}
