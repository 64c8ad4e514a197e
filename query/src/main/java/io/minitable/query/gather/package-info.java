/**
 * Asks a sample's shards in rounds, so that they send little, and merges the states that SQL cannot.
 *
 * <p>All the rounds of a read are at one watermark. What is left out cannot change the query's answer.
 */
@NullMarked
package io.minitable.query.gather;

import org.jspecify.annotations.NullMarked;
