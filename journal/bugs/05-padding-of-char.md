# The padding of `char(n)` counted in lists, subqueries and arrays

**Found by** an independent tester (a model).

**How it showed.** `DELETE … WHERE (lang, id) NOT IN (('en ', 1), …)` with 200 pairs or more removed the rows that it listed. So did
`NOT IN` a subquery of `varchar`. Arrays, `greatest` and a recursive `UNION` compared the padding, while `nullif`, keys of JSON and
`array_to_string` lost it.

**Cause.** A `char(n)` is held as padded text. Only the plain comparison and the keys of groups and sorts took the padding off. Each other
construct chose a type by itself, or compared the text as it was. `jsonb` in arrays had the same fault: `ARRAY['1.0'::jsonb]` differed from `ARRAY['1'::jsonb]`.

**Fix.** Long lists and subqueries take their operands from `Comparisons.unify`, pair by pair. An `IN` list with a `char(n)` in it is typed
as PostgreSQL types it. `CompareKeys` is the one place that says what stands for a `char(n)`, a `jsonb` or an array of them in a comparison; the
functions of arrays, `nullif`, `greatest`, `least`, groups and sorts all use it.

**Cost.** No format changes. A comparison of such arrays makes a list of keys for each row (not measured). `INTERSECT`, `EXCEPT` and
`DISTINCT` in aggregates other than `count` now refuse such arrays, as they did the single values.

**Left.** A recursive `UNION` merges equal values at its end, so which padding stands for them is arbitrary.

**Test.** `SameAsPostgresTest.thePaddingOfCharactersCountsJustWherePostgresCountsIt`, with the seeded `RandomPadding`.
