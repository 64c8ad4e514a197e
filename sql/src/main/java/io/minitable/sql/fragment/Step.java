package io.minitable.sql.fragment;

import io.minitable.sql.tree.Binding;
import io.minitable.sql.tree.Scalar;
import java.util.List;

/** What happens to the rows that passed a fragment's filter, before they are listed or aggregated. */
public sealed interface Step {
    /** Keeps the rows for which a condition on added columns is true. */
    record Filter(Scalar condition) implements Step {}

    /** Repeats each row for the elements of its arrays, side by side, and pads the shorter arrays with NULL. */
    record Unnest(List<Binding> arrays) implements Step {}
}
