/**
 * Runs a bound query: chooses its watermark, has the planned reads fetched, finishes it in Java or in the gateway's
 * engine worker, and streams the rows. A query runs on its session's thread, which it blocks.
 *
 * <p>All the samples of one query are read at one watermark. No row of a sample is handed out before every shard has
 * answered in full, and staleness is judged after that.
 */
@NullMarked
package io.minitable.query.execute;

import org.jspecify.annotations.NullMarked;
