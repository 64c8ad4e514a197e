# `pg_dump` stops at a setting

Open.

**Found by** review.

**How it shows.** It ends at `SET synchronize_seqscans TO off`. The manual lists it as unsupported.

**Likely cause.** `KnownSettings` lacks that setting.

**Not yet tried.** Adding it. `pg_dump` goes on to read much of the catalog, so more is likely to be missing.

**Test.** `PgDumpTest`, marked `@KnownBug`.
