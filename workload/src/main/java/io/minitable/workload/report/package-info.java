/**
 * A workload's counts, durations and CPU time: kept by the second, saved beside its history, added up over its
 * processes, and printed. Nothing here judges whether an answer was right.
 */
@NullMarked
package io.minitable.workload.report;

import org.jspecify.annotations.NullMarked;
