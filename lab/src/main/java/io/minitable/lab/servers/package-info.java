/**
 * What the benchmarks share: PostgreSQL servers of their own, and the CPU time of server processes.
 */
@NullMarked
package io.minitable.lab.servers;

import org.jspecify.annotations.NullMarked;
