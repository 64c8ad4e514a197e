/**
 * Has a sample's shards send little. A gateway keeps an aggregate's merged groups as a <i>standing result</i>, and asks for what has changed. Where there are too many groups or values, <i>rounds</i> first find those that matter.
 *
 * <p>All the rounds of a read are at one watermark. What is left out cannot change the query's answer. A standing result is only a cache: a shard that no longer has the rows of its watermark sends everything.
 */
@NullMarked
package io.minitable.query.gather;

import org.jspecify.annotations.NullMarked;
