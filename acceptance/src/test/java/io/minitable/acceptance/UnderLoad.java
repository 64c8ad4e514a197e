package io.minitable.acceptance;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;

/**
 * Marks a class that keeps its cluster busy. {@code bin/test} starts these at once, and leaves their nodes the product's JVM options.
 * The other classes' nodes do without the optimizing compiler.
 */
@Tag("load")
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
public @interface UnderLoad {}
