# Three kinds of regular expression differ from PostgreSQL's

Open.

**Found by** an independent tester (a model).

**How it shows.** `regexp_split_to_array('ab', '$')` has an empty second part. `'a b' ~ '\Mb'` is true. So are `'ſ' ~* 's'` and `'οδος' ~* 'ΟΔΟΣ'`.

**Likely cause.** DuckDB splits at an empty match that PostgreSQL ignores. `Regex.matches` turns `\m` and `\M` into `\b`, guarded only by a list of spellings. RE2 folds whole classes of letters, and PostgreSQL only upper and lower case.

**Not yet tried.** Use RE2 only where it provably agrees, and `PosixPattern` elsewhere.

**Test.** Three in `UnlistedDifferencesTest`, marked `@KnownBug`.
