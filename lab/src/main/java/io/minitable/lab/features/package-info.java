/**
 * The time of each feature beside the main job, through SQL and the Java client, and in PostgreSQL.
 *
 * <p>Each of the three has a table of its own and does the same things to it, so PostgreSQL is also the judge: a run fails
 * unless all get the same answers and end with the same rows.
 */
@NullMarked
package io.minitable.lab.features;

import org.jspecify.annotations.NullMarked;
