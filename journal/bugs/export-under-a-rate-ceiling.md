# A user with a rate ceiling cannot export her sample

Open.

**Found by** an independent tester (a model).

**How it shows.** `export --sample 10%` under a ceiling of 10% is refused.

**Likely cause.** `ExportCommand` always sets `minitable.sample` to `off`.

**Tried.** Going on when that is refused. The gateway then refuses `TABLESAMPLE`, since the session has a rate.

**Not yet tried.** Set the session's rate to the sample's, and leave `TABLESAMPLE` out.

**Test.** `CappedExportTest`, marked `@KnownBug`.
