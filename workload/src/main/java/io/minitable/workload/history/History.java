package io.minitable.workload.history;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.minitable.core.SqlState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/** Reads the files of a history. */
public final class History {
    static final String SUFFIX = ".jsonl.gz";

    private static final ObjectMapper JSON = new ObjectMapper()
            .setDefaultPropertyInclusion(JsonInclude.Include.NON_NULL)
            .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);
    static final ObjectWriter WRITER = JSON.writerFor(Event.class).withRootValueSeparator("\n");

    private History() {}

    /** The files with this ending anywhere in the folders. */
    public static List<Path> find(List<Path> dirs, String suffix) throws IOException {
        List<Path> found = new ArrayList<>();
        for (Path dir : dirs) {
            try (Stream<Path> files = Files.walk(dir)) {
                files.filter(file -> file.toString().endsWith(suffix)).sorted().forEach(found::add);
            }
        }
        if (found.isEmpty()) {
            throw SqlState.UNDEFINED_OBJECT.error("there is no file *" + suffix + " in " + dirs);
        }
        return found;
    }

    /** Gives the reader each event with its file's header. Files are read side by side. */
    public static void read(List<Path> dirs, BiConsumer<Event.Header, Event> reader) throws IOException {
        find(dirs, SUFFIX).parallelStream().forEach(file -> read(file, reader));
    }

    static void read(Path file, BiConsumer<Event.Header, Event> reader) {
        try (MappingIterator<Event> events = open(file)) {
            Event.Header header = header(events);
            while (events.hasNextValue()) {
                reader.accept(header, events.nextValue());
            }
        } catch (IOException unreadable) {
            throw naming(file, unreadable);
        }
    }

    static Event.Header header(Path file) {
        try (MappingIterator<Event> events = open(file)) {
            return header(events);
        } catch (IOException unreadable) {
            throw naming(file, unreadable);
        }
    }

    private static Event.Header header(MappingIterator<Event> events) throws IOException {
        if (events.nextValue() instanceof Event.Header header && header.format() == Event.Header.FORMAT) {
            return header;
        }
        throw new IOException("it is not a history of format " + Event.Header.FORMAT);
    }

    private static MappingIterator<Event> open(Path file) throws IOException {
        return JSON.readerFor(Event.class).readValues(new GZIPInputStream(Files.newInputStream(file), 1 << 16));
    }

    private static UncheckedIOException naming(Path file, IOException cause) {
        return new UncheckedIOException(new IOException(file + ": " + cause.getMessage(), cause));
    }
}
