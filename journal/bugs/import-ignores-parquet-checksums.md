# A damaged Parquet file was imported with wrong values

**Found by** an independent tester (a model).

**How it showed.** With 512 bytes of a page zeroed, 64 of 1,000 values were wrong, and the import exited with 0. The page had a checksum.

**Cause.** DuckDB does not check those.

**Fix.** `PageChecksums` does, before any row is sent. It reads pages' headers with Apache's `parquet-format-structures`.

**Cost.** One more library, and a second sequential read of each file; not timed.

**Test.** `ImportTest.aParquetPageThatFailsItsChecksumIsRefused`, on 1,000 random numbers that pyarrow wrote with `write_page_checksum`.
