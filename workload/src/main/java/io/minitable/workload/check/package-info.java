/**
 * Judges a history against the promises, by their numbers in {@code docs/guarantees.md}. It knows only what clients
 * sent and got back, and shares no logic with the servers.
 *
 * <p>Commit timestamps put each key's writes in order, and {@link io.minitable.workload.check.SourceCheck} proves that order
 * against real time. From then on, the right answer to any sample read follows from its watermark.
 */
@NullMarked
package io.minitable.workload.check;

import org.jspecify.annotations.NullMarked;
