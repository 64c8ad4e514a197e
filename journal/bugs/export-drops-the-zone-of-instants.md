# `export` wrote instants as local times

**Found by** an independent tester (a model), on real processes.

**How it showed.** An export that was imported with `--time-zone Europe/Paris` had every `timestamptz` moved by two hours.

**Cause.** The engine holds a `timestamptz` as a plain timestamp, and wrote it as that, which Parquet defines as a local time.

**Fix.** Such columns, and arrays of them, are written as instants. **Cost.** None that we looked for. Earlier exports still import rightly in UTC.

**Test.** `FoldersTest.everyTypeComesBackFromAnExportAsItWas`, which now imports in another zone.
