/**
 * What passes between two hosts. All that one has for the other in a turn of its loop is one <em>batch</em>: a beat, the
 * Raft messages of all groups in flat bytes, and any inquiries and reports.
 */
@NullMarked
package io.minitable.replication.exchange;

import org.jspecify.annotations.NullMarked;
