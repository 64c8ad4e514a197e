/**
 * The record of what clients sent and got back: a folder of gzipped JSON Lines files, one event a line. The workload
 * writes it and the checker reads it, and this package is all that they share.
 */
@NullMarked
package io.minitable.workload.history;

import org.jspecify.annotations.NullMarked;
