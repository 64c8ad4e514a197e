/**
 * Measures the CPU that one shard replica spends on a dashboard panel: repeated, new and with reuse off, beside ClickHouse
 * on the same rows. It runs the real planner, store and query service in this process, with no network, and checks every answer.
 */
@NullMarked
package io.minitable.lab.panel;

import org.jspecify.annotations.NullMarked;
