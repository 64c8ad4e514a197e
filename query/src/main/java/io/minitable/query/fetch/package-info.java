/**
 * Gets the results of partial queries from sample shards and from tablets, through failures and splits.
 *
 * <p>The answers that are handed on cover the keys asked for exactly once: a replica's answer is used whole or not at
 * all. All that a query reads of the source is of one timestamp: it is one answer of one tablet, or comes from a {@link
 * io.minitable.query.fetch.Snapshot}.
 */
@NullMarked
package io.minitable.query.fetch;

import org.jspecify.annotations.NullMarked;
