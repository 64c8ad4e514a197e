package io.minitable.sql.tree;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Planning a query walks its tree some fifty times, and most walks change nothing. So those copy no list. */
final class Mapping {
    private Mapping() {}

    /** The same list if the mapper gives back each element. */
    @SuppressWarnings("ReferenceEquality")
    static <T> List<T> all(List<T> elements, UnaryOperator<T> mapper) {
        Interrupts.step();
        List<T> changed = null;
        for (int i = 0; i < elements.size(); i++) {
            T element = elements.get(i);
            T mapped = mapper.apply(element);
            if (mapped != element) {
                changed = changed == null ? new ArrayList<>(elements) : changed;
                changed.set(i, mapped);
            }
        }
        return changed == null ? elements : List.copyOf(changed);
    }
}
