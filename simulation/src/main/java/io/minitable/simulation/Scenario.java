package io.minitable.simulation;

import java.io.IOException;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.net.URLClassLoader;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * One case of a test, which passes in the suite and so has to fail once a bug is planted in the rule that it is about.
 *
 * @param className without {@code io.minitable.}
 * @param arguments those of a parameterized test. An enum's constant is given by its name.
 */
public record Scenario(String className, String methodName, List<Object> arguments) {
    public static Scenario of(String className, String methodName, Object... arguments) {
        return new Scenario(className, methodName, List.of(arguments));
    }

    /** Runs the case in a system that has the bug, and says why it fails, if it does. */
    public Optional<Throwable> failureWith(Patch bug, Path folder) throws IOException, ReflectiveOperationException {
        try (URLClassLoader system = bug.plant(folder)) {
            run(system.loadClass("io.minitable." + className));
            return Optional.empty();
        } catch (InvocationTargetException failure) {
            for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
                if (cause instanceof LinkageError) {
                    throw new IllegalStateException(
                            "a class that cannot be loaded twice would seem to catch every bug", cause);
                }
            }
            return Optional.ofNullable(failure.getCause());
        }
    }

    private void run(Class<?> type) throws ReflectiveOperationException {
        Method test = Arrays.stream(type.getDeclaredMethods())
                .filter(method -> method.getName().equals(methodName))
                .findFirst()
                .orElseThrow(() -> new NoSuchMethodException(className + "." + methodName));
        Constructor<?> constructor = type.getDeclaredConstructor();
        constructor.setAccessible(true);
        Object instance = constructor.newInstance();
        for (Method method : type.getDeclaredMethods()) {
            method.setAccessible(true);
            if (Arrays.stream(method.getAnnotations())
                    .anyMatch(mark -> mark.annotationType().getSimpleName().equals("BeforeEach"))) {
                method.invoke(instance);
            }
        }
        test.setAccessible(true);
        test.invoke(instance, argumentsOf(test));
    }

    private Object[] argumentsOf(Method test) {
        Object[] values = arguments.toArray();
        for (int i = 0; i < values.length; i++) {
            Object[] constants = test.getParameterTypes()[i].getEnumConstants();
            if (constants != null) {
                Object name = values[i];
                values[i] = Arrays.stream(constants)
                        .filter(constant -> ((Enum<?>) constant).name().equals(name))
                        .findFirst()
                        .orElseThrow();
            }
        }
        return values;
    }
}
