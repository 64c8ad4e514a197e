package io.minitable.cli.load;

import static java.util.Objects.requireNonNull;

import com.google.common.io.CountingInputStream;
import io.minitable.duckdb.EngineSession;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.zip.CRC32;
import java.util.zip.CheckedInputStream;
import org.apache.parquet.format.PageHeader;
import org.apache.parquet.format.Util;
import org.jspecify.annotations.Nullable;

/** Checks the pages of a Parquet file against the checksums that its writer gave them, which DuckDB ignores. */
final class PageChecksums {
    private PageChecksums() {}

    /** The session reads the same file as {@code input}, an SQL literal. */
    static void verify(Path file, EngineSession session, String input) {
        // Writers give a page that does not exist the offset 0.
        String chunks =
                "SELECT least(nullif(dictionary_page_offset, 0), nullif(data_page_offset, 0)) AS start, total_compressed_size, path_in_schema"
                        + " FROM parquet_metadata(" + input + ") WHERE num_values > 0 AND start > 0";
        try (FileChannel channel = FileChannel.open(file)) {
            for (@Nullable Object[] chunk : session.queryAll(chunks)) {
                if (!isIntact(channel.position((Long) requireNonNull(chunk[0])), (Long) requireNonNull(chunk[1]))) {
                    throw RowSource.badFile("column " + chunk[2], "a page fails its checksum", "The file is damaged.");
                }
            }
        } catch (IOException failure) {
            throw RowSource.BAD_FILE.error("it cannot be read as Parquet: " + failure.getMessage());
        }
    }

    private static boolean isIntact(FileChannel channel, long chunkBytes) throws IOException {
        var pages = new CountingInputStream(new BufferedInputStream(Channels.newInputStream(channel)));
        while (pages.getCount() < chunkBytes) {
            PageHeader header = Util.readPageHeader(pages);
            var checksum = new CRC32();
            new CheckedInputStream(pages, checksum).skipNBytes(header.getCompressed_page_size());
            if (header.isSetCrc() && header.getCrc() != (int) checksum.getValue()) {
                return false;
            }
        }
        return true;
    }
}
