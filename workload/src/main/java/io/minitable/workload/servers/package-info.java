/**
 * What the benchmarks share: PostgreSQL servers of their own, and the CPU time of server processes.
 */
@NullMarked
package io.minitable.workload.servers;

import org.jspecify.annotations.NullMarked;
