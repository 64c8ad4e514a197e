# Five small differences from PostgreSQL

Open.

**Found by** an independent tester (a model).

**How it shows.** `N'a ' = 'a'::text` is false. A portal that is bound before an `UPDATE`, and executed after it, sees the update. `format('%I', NULL)`, `regexp_match` with `g`, and `a\.b` in a text `COPY` raise no error.

**Likely cause.** A national literal is not typed as a `char`. A portal takes its snapshot when it is executed. The other three lack a check.

**Not yet tried.** Any mend.

**Test.** Five in `UnlistedDifferencesTest`, marked `@KnownBug`.
