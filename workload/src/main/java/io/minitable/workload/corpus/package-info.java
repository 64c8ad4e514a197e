/**
 * A folder of tables and dashboard panels, as docs/internals/workload.md describes it. Nothing here knows any table or column by
 * name, so the same code loads, churns and checks any such folder.
 *
 * <p>{@link Corpus} reads the folder, and {@link Analyst} turns its panels into statements. {@link Changes} prepares a
 * table's churn. {@link Evidence} is what a run leaves behind, and {@link Oracle} has PostgreSQL judge it.
 */
@NullMarked
package io.minitable.workload.corpus;

import org.jspecify.annotations.NullMarked;
