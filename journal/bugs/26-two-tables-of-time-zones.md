# Java and DuckDB had different rules of time zones

**Found by** two independent testers (models).

**How it showed.** In Vancouver, Edmonton, Winnipeg and Casablanca, a row written as `'2027-01-07 23:30'` had the date 8 January, so a `DELETE`
of that day removed it. The source and a 100% sample gave different days.

**Cause.** Literals, results and the sample executor used the JDK's table of zones, and all SQL in DuckDB used DuckDB's. They were of different releases.

**Fix.** `Regions` gives `java.time` the rules that ThreeTen-Backport carries (2026e), under ids of its own, and DuckDB converts times by calling it.
Sending DuckDB to the JDK's rules would not have been enough, since two nodes can have different JDKs.

**Cost.** One more library, of 0.5 MB, which must be raised when rules change. A query over 5 million times in a named zone took about as long as before, on a busy machine; it was not measured more closely.

**Left.** Instants that were stored from literals under the JDK's older rules stay as they are. The abbreviations in `pg_timezone_names` come from the
JDK, and are an offset where its rules are outdated.

**Tests.** In `SameAsPostgresTest`: `everyNamedZoneHasOneSetOfRules`, `everyNamedZoneHasTheSameLocalTimes` and `theRulesOfZonesAreNotThoseOfTheJdk`.
