package io.minitable.lab.writes;

import io.minitable.workload.history.Event;
import java.util.List;

/** One mutation of the crawl table. */
sealed interface Edit {
    String url();

    /** Writes a whole row, given in the order of the table's columns, whether or not it exists. */
    record Put(String url, List<Object> row) implements Edit {}

    /** Sets four columns of a row, if it exists. */
    record Update(String url, Event.Page page) implements Edit {}

    record Delete(String url) implements Edit {}
}
