# A user with a rate ceiling cannot export her sample

Open.

**Found by** an independent tester (a model).

**How it shows.** `export --sample 10%` under a ceiling of 10% is refused.

**Likely cause.** `ExportCommand` always sets `minitable.sample` to `off`.

**Not yet tried.** Leave the rate alone for a sample.

**Test.** `CappedExportTest`, marked `@KnownBug`.
