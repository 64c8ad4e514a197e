package io.minitable.query.evaluate;

import java.util.List;

/** The rows of a query's reads, in the engine's forms. Each call starts anew. */
public interface ReadRows {
    /** The rows of a read, in parts that any threads may read. With keys, those that agree in so many first columns share a part. */
    List<Rows> parts(String name, int keyCount);
}
