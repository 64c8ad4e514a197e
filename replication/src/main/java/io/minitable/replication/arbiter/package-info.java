/**
 * Nodes outside a group that keep one number for each of its nodes, where no old copy of that node's disk can put it back.
 *
 * <p>A node holds a <em>ticket</em>, which can be spent once. Ordinary writes, elections and restarts need no arbiter.
 * One is asked only when a member has been missing: to go on without it after a restart, or to take it back.
 */
@NullMarked
package io.minitable.replication.arbiter;

import org.jspecify.annotations.NullMarked;
