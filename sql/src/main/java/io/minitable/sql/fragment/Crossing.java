package io.minitable.sql.fragment;

import io.minitable.sql.rewrite.Affine;
import io.minitable.sql.tree.Scalar;
import java.math.BigDecimal;

/** Some rows that may count differently once a shape's parameters have moved. */
public sealed interface Crossing {
    Scalar value();

    /** Those for which a number or a time lies in a span, in the units of {@link Affine}. */
    record Between(Scalar value, Affine.Span span) implements Crossing {}

    /** Those for which it does so after some multiple of a period is added: the rows whose age in days has just risen. */
    record Periodic(Scalar value, Affine.Span span, BigDecimal period) implements Crossing {}

    /** Those for which a condition is true. */
    record Where(Scalar value) implements Crossing {}
}
