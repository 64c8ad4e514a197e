package io.minitable.query.execute;

import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;

/** Gives a class of tests the tables of {@link Crawl}. */
abstract class OnCrawlTables {
    @AutoClose
    static LocalTables tables;

    @BeforeAll
    static void load(@TempDir Path directory) {
        tables = Crawl.load(directory);
    }
}
