package io.minitable.core;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;

/**
 * A node's settings. A name starts with the part of the node that reads it, as in {@code tablet.cache_bytes}. Any thread may use it.
 *
 * <p>A {@link LiveSetting} has the value that {@code ALTER SYSTEM} gave it, or else that of {@code --set}, or else its default. It is read
 * at each use. The others are read by name, once, as the node starts, so a name that nobody read is a typing mistake.
 */
public final class Settings {
    private static final Set<Object> ZEROS = Set.of(0, 0L, Duration.ZERO);

    /** Where a value comes from. */
    public enum Source {
        DEFAULT,
        COMMAND_LINE,
        ALTER_SYSTEM;

        public String label() {
            return name().toLowerCase(Locale.ROOT).replace('_', ' ');
        }
    }

    /** A setting as this node uses it. */
    public record Entry(String name, Object value, String text, Source source) {}

    private record Listener(String name, Runnable action) {}

    private final Map<String, String> commandLine;
    private final Map<String, Entry> inUse;
    private final List<Listener> listeners;
    private final boolean takesZero;

    /** Fails if the value of a live setting is malformed, since the first use of one may be hours away. */
    public Settings(Map<String, String> commandLine) {
        this(Map.copyOf(commandLine), new ConcurrentHashMap<>(), new CopyOnWriteArrayList<>(), false);
        LiveSettings.all().forEach(setting -> inUse.put(setting.name(), resolve(setting, Map.of())));
    }

    private Settings(
            Map<String, String> commandLine, Map<String, Entry> inUse, List<Listener> listeners, boolean takesZero) {
        this.commandLine = commandLine;
        this.inUse = inUse;
        this.listeners = listeners;
        this.takesZero = takesZero;
    }

    public static Settings defaults() {
        return new Settings(Map.of());
    }

    /** For a quantity of which none makes sense, such as a delay. A period, pace or capacity of zero would stall the node. */
    public Settings orZero() {
        return new Settings(commandLine, inUse, listeners, true);
    }

    public String text(String name, String fallback) {
        return read(name, fallback, Measure.TEXT);
    }

    public int count(String name, int fallback) {
        return read(name, fallback, Measure.COUNT);
    }

    public boolean flag(String name, boolean fallback) {
        return read(name, fallback, Measure.FLAG);
    }

    public long bytes(String name, long fallback) {
        return read(name, fallback, Measure.SIZE);
    }

    public Duration duration(String name, Duration fallback) {
        return read(name, fallback, Measure.TIME);
    }

    @SuppressWarnings("unchecked") // The setting's own measure made the value.
    public <T extends Comparable<T>> T get(LiveSetting<T> setting) {
        return (T) Objects.requireNonNull(inUse.get(setting.name())).value();
    }

    /** Tells the listener each new value, on the thread that calls {@link #alter}. It is for parts that live as long as the node. */
    public <T extends Comparable<T>> void onChange(LiveSetting<T> setting, Consumer<T> listener) {
        listeners.add(new Listener(setting.name(), () -> listener.accept(get(setting))));
    }

    /**
     * Takes all the values that {@code ALTER SYSTEM} has given, in place of the earlier ones, and returns the settings whose values have
     * changed. It passes over a name or a form that only a newer build knows.
     */
    public synchronized List<Entry> alter(Map<String, String> altered) {
        List<Entry> changed = new ArrayList<>();
        for (LiveSetting<?> setting : LiveSettings.all()) {
            Entry entry = resolve(setting, altered);
            if (!Objects.requireNonNull(inUse.put(entry.name(), entry)).value().equals(entry.value())) {
                changed.add(entry);
                listeners.stream()
                        .filter(listener -> listener.name().equals(entry.name()))
                        .forEach(listener -> listener.action().run());
            }
        }
        return changed;
    }

    /** The live settings that this node would have after {@link #alter}. */
    public Settings ifAltered(Map<String, String> altered) {
        Settings trial = new Settings(commandLine);
        var _ = trial.alter(altered);
        return trial;
    }

    /** All the live settings, and the others that were read. */
    public List<Entry> inUse() {
        return List.copyOf(inUse.values());
    }

    /** The names that were given and never read. */
    public SortedSet<String> unread() {
        SortedSet<String> names = new TreeSet<>(commandLine.keySet());
        names.removeAll(inUse.keySet());
        return names;
    }

    private <T> T read(String name, T fallback, Measure<T> measure) {
        if (LiveSettings.named(name).isPresent()) {
            throw new IllegalArgumentException(name + " is live, so it must be read through LiveSettings");
        }
        inUse.putIfAbsent(name, entry(name, measure, fallback, Source.DEFAULT));
        Optional<T> given = given(name, measure, takesZero);
        given.ifPresent(value -> inUse.put(name, entry(name, measure, value, Source.COMMAND_LINE)));
        return given.orElse(fallback);
    }

    private <T extends Comparable<T>> Entry resolve(LiveSetting<T> setting, Map<String, String> altered) {
        String name = setting.name();
        Measure<T> measure = setting.measure();
        return Optional.ofNullable(altered.get(name))
                .flatMap(measure.parser())
                .map(value -> entry(name, measure, value, Source.ALTER_SYSTEM))
                .or(() -> given(name, measure, ZEROS.contains(setting.least()))
                        .map(value -> entry(name, measure, value, Source.COMMAND_LINE)))
                .orElseGet(() -> entry(name, measure, setting.fallback(), Source.DEFAULT));
    }

    private <T> Optional<T> given(String name, Measure<T> measure, boolean mayBeZero) {
        Optional<T> value = Optional.ofNullable(commandLine.get(name))
                .map(text -> measure.parse(name, text, SqlState.CONFIGURATION_ERROR));
        if (!mayBeZero && value.filter(ZEROS::contains).isPresent()) {
            throw SqlState.CONFIGURATION_ERROR.error("setting " + name + " must be above zero");
        }
        return value;
    }

    private static <T> Entry entry(String name, Measure<T> measure, T value, Source source) {
        return new Entry(name, value, measure.printer().apply(value), source);
    }
}
