# Five small differences from PostgreSQL

**Found by** an independent tester (a model).

**How it showed.** `N'a ' = 'a'::text` is false. A portal that is bound before an `UPDATE`, and executed after it, sees the update. `format('%I', NULL)`, `regexp_match` with `g`, and `a\.b` in a text `COPY` raise no error.

**Cause.** A national literal is not typed as a `char`. A portal takes its snapshot when it is executed. The other three lack a check.

**Fix.** `N` is read as the type `bpchar`, and the three checks are added. That of `format` is a new function, so it waits for cluster version 0.5. A portal now reads as of its Bind.

**A fault on the way.** The check for the end marker first counted a row's bytes anew after a byte-order mark, and so dropped a second mark that began a value. `ImportTest` caught it.

**Another,** which an independent tester (a model) found: `N'a' EXCEPT …` was then refused, as for any `char`. `INTERSECT` and `EXCEPT` now count such values in windows (`CountedSetOperation`), and aggregates refuse only those that have padding. `min` and `max` had padded their result to the widest value.

**Cost.** `N'5'` no longer passes for a number, as in PostgreSQL, except in what 0.4 stored.

**Test.** `UnlistedDifferencesTest`, whose cases failed before.
