package io.minitable.lab.writes;

import io.minitable.workload.crawl.Crawl;
import java.io.IOException;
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

    /** Of the rows in {@code docs}. */
    Fingerprint fingerprint() throws SQLException;

    /** What its storage servers have counted since they started, by name, of work that a time would show only through noise. */
    default Map<String, Double> counts() {
        return Map.of();
    }

    /** The processes whose CPU time counts, with their descendants, by the name of their job. */
    Map<String, List<ProcessHandle>> servers();

    @Override
    void close() throws IOException;
}
