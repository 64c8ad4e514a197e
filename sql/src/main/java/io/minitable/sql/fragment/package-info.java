/**
 * The part of a query that runs beside the rows, on a sample shard or on a tablet.
 *
 * <p>A gateway plans a {@link io.minitable.sql.fragment.Fragment} and sends it as a typed tree. A server runs it as it
 * sees fit, and prints its own DuckDB SQL where it wants some. The results of any division of the rows can be merged.
 */
@NullMarked
package io.minitable.sql.fragment;

import org.jspecify.annotations.NullMarked;
