package io.minitable.testing;

import java.lang.reflect.Method;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;
import org.junit.jupiter.api.function.Executable;
import org.opentest4j.TestAbortedException;

/** Runs the tests that are marked {@link KnownBug}. */
final class ExpectedFailure implements InvocationInterceptor {
    @Override
    public void interceptTestMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> test, ExtensionContext context) {
        KnownBug bug = test.getExecutable().getAnnotation(KnownBug.class);
        expect(bug.value(), bug.failsWith(), invocation::proceed);
    }

    @Override
    public void interceptTestTemplateMethod(
            Invocation<Void> invocation, ReflectiveInvocationContext<Method> test, ExtensionContext context) {
        interceptTestMethod(invocation, test, context);
    }

    static void expect(String bug, String failsWith, Executable test) {
        try {
            test.execute();
        } catch (TestAbortedException skipped) {
            throw skipped;
        } catch (Throwable failure) {
            if (Stream.iterate(failure, cause -> cause != null, Throwable::getCause)
                    .anyMatch(cause -> cause.toString().contains(failsWith))) {
                return;
            }
            throw new AssertionError("The test of a known bug (" + bug + ") failed for another reason", failure);
        }
        throw new AssertionError("The test of a known bug (" + bug
                + ") passes. If the bug is mended, remove @KnownBug and its line among the known issues.");
    }
}
