package io.minitable.vector.relational;

import io.minitable.sql.tree.Scalar;
import io.minitable.vector.page.Column;
import io.minitable.vector.scan.Unsupported;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Computes the calls that have no body in Java. */
public interface ForeignFunctions {
    ForeignFunctions NONE = (_, _, _) -> {
        throw new Unsupported("function");
    };

    /**
     * The expression's value in each of so many rows. That of a function which returns a set is a list.
     *
     * @param operands gives any part of the expression at those rows
     */
    List<@Nullable Object> valuesOf(Scalar expression, int rowCount, Function<Scalar, Column> operands);
}
