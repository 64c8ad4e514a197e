/**
 * Remembers backup jobs and schedules, and decides which job is due. Gateways run the jobs, and tablet servers touch the files.
 *
 * <p>The leader decides, and the log carries only the resulting records. A job belongs to one <em>run</em> at a time: the
 * one that saved its latest revision. A run saves its intent before each step that cannot be undone, so one that was
 * deposed while it stood still finds out before it does harm.
 */
@NullMarked
package io.minitable.control.backup;

import org.jspecify.annotations.NullMarked;
