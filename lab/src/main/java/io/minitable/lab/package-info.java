/** The simulator and the benchmarks. A release leaves them out, so nothing else depends on them. */
@NullMarked
package io.minitable.lab;

import org.jspecify.annotations.NullMarked;
