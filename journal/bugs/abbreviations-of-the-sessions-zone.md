# Abbreviations that the session's zone defines

**Found by** an independent tester (a model) for `CST-8`, and by review for the rest.

**How it showed.** After `SET timezone = 'CST-8'`, `'2024-01-01 12:00 CST'` was 14 hours late. `KST`, `HST`, `NZST` and `MSK` ignored the history of the session's zone.
In `America/Sao_Paulo`, and after `SET TIME ZONE -3`, `AT TIME ZONE '-03'` was six hours off.

**Cause.** PostgreSQL 18 looks an abbreviation up in the session's zone first, even one of digits. A POSIX zone was reduced to its offset, and the library of zones has no abbreviations.

**Fix.** A POSIX zone keeps its abbreviation in its id (`Regions.labelled`), which also reaches servers and views. Each known abbreviation was read in each of PostgreSQL's zones for every second month since 1880, and those
that differ now have their own histories. The zones with abbreviations of whole hours are listed in a resource, made from the zone files that PostgreSQL reads.

**Cost.** Newly `0A000`: a POSIX zone that gives a known abbreviation an offset that is no quarter of an hour, or gives `Z` or digits another meaning; and a computed zone where the session redefines `UTC`.
A view that is made in a POSIX zone stores a name of that zone which older versions cannot read.

`SET TIME ZONE INTERVAL`, which a tester (a model) found to be a syntax error, is now `0A000` with a hint.

**Left.** A local time within two hours of a change of meaning, which the zone's clocks skipped, was not compared with PostgreSQL.

**Tests.** `CornersOfSqlTest`.
