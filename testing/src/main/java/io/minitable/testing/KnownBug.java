package io.minitable.testing;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.extension.ExtendWith;

/**
 * Marks a test that shows one of the known issues. The test is written as it should pass. It runs, and counts
 * as passed only while it fails in the way given here.
 */
@Target(ElementType.METHOD)
@Retention(RetentionPolicy.RUNTIME)
@ExtendWith(ExpectedFailure.class)
public @interface KnownBug {
    /** What is wrong. */
    String value();

    /** Text in the message of the failure or of a cause of it, which no other fault would give. */
    String failsWith();
}
