package io.minitable.core;

/**
 * A setting that {@code ALTER SYSTEM} changes while nodes run. {@link LiveSettings} lists them.
 *
 * <p>Its range binds {@code ALTER SYSTEM} alone, where one slip reaches every node at once: {@code 512} for {@code 512MB} would split
 * every table into single rows. A node's own {@code --set} may lie outside it.
 */
public final class LiveSetting<T extends Comparable<T>> {
    private final String name;
    private final Measure<T> measure;
    private final T fallback;
    private final T least;
    private final T most;

    LiveSetting(String name, Measure<T> measure, String fallback, String least, String most) {
        this.name = name;
        this.measure = measure;
        this.fallback = measure.parse(name, fallback, SqlState.CONFIGURATION_ERROR);
        this.least = measure.parse(name, least, SqlState.CONFIGURATION_ERROR);
        this.most = measure.parse(name, most, SqlState.CONFIGURATION_ERROR);
    }

    public String name() {
        return name;
    }

    /** The value as it is stored and shown, such as {@code 1GB} for {@code 1024 mb}. Fails with 22023 for a bad one. */
    public String checked(String text) {
        T value = measure.parse(name, text, SqlState.INVALID_PARAMETER_VALUE);
        if (value.compareTo(least) < 0 || value.compareTo(most) > 0) {
            throw SqlState.INVALID_PARAMETER_VALUE.error(
                    "setting " + name + " must be from " + range() + ", not " + print(value));
        }
        return print(value);
    }

    /** As in {@code 16kB to 1TB}. */
    public String range() {
        return print(least) + " to " + print(most);
    }

    public String print(T value) {
        return measure.printer().apply(value);
    }

    Measure<T> measure() {
        return measure;
    }

    T fallback() {
        return fallback;
    }

    T least() {
        return least;
    }

    @Override
    public String toString() {
        return name;
    }
}
