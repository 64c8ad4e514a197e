package io.minitable.engine.function;

import com.google.common.base.Suppliers;
import java.util.ServiceLoader;
import java.util.function.Supplier;

/** Reads a computed text as the literals of times are read. That code is in a module above this one, which provides it. */
public interface TimeReader {
    Supplier<TimeReader> PROVIDED =
            Suppliers.memoize(() -> ServiceLoader.load(TimeReader.class, TimeReader.class.getClassLoader())
                    .findFirst()
                    .orElseThrow());

    /**
     * The microseconds since 1970 or since midnight, or an interval in words that the engine reads.
     *
     * @param type its name in the catalog
     * @param zone the id of the zone of an instant whose text names none
     */
    String read(String type, String text, String zone);
}
