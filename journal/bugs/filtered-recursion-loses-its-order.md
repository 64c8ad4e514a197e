# A filtered, correlated recursion loses its order

**Found by** an independent tester (a model).

**How it showed.** `(WITH RECURSIVE r (n) AS (SELECT g UNION ALL SELECT n / 2 FROM r WHERE n > 0) SELECT n FROM r WHERE n < 10 LIMIT 1)` was wrong for 36 of 100 outer rows.
`ARRAY(…)` and `string_agg` had the same disorder. With 50 outer rows, or without the filter, all were right.

**Cause.** Each row drew a number from a counter as it left the recursion. DuckDB may run a filter first, and holds back the chunks that a filter has thinned, so early rounds could draw late.
That fits the tester's controls; the engine's plan was not read. Nothing kept the order within a round either.

**Fix.** The rows draw their numbers inside the recursion, and carry them out (`StampRounds`). Where the first part or the step has an order of its own, as from `unnest`, each round is numbered in that order.
A plain column would change what `UNION` takes for a duplicate, so the number is carried in an interval that equals zero.

Review found three more of the kind. A correlated step that only a set ends, as `generate_series` does, got no numbers. The groups that finish a `UNION` of rows with `jsonb` dropped the order, and now keep that of their first rows.
And `array_agg` of an uncorrelated recursion had a round's rows out of order if its step has a set, so that is stamped too.

An independent tester (a model) then found that a `LIMIT` no longer ended a `UNION` with `jsonb`, as it waited for the sort of those groups. Trials now find how many of the recursion's rows are enough
(`ShortenSources`, `UnionGroups`). No trial can do that for a recursion that calls `random()`, so its streamed groups are not sorted.

**Cost.** A recursion whose rounds have an order of their own runs two or three windows in each round, which takes about 2.5 ms.
A correlated one with a first part of two rows and 1,000 rounds went from 0.1 s to 2.8 s. Under a `LIMIT`, the first rounds of a `UNION` with `jsonb` or `char(n)` run again for each trial.

**A limit that cut a round** took other rows of it than PostgreSQL, since an uncorrelated recursion was only streamed, so that the limit could end it. Sorting each round inside the step was
not tried: `UNION` passes a round's new rows through a hash table. Ending it after as many rounds as the limit has rows is right, but a step that triples its rows never gets there. So such a recursion ends itself: a
second stamp counts the rows of the earlier rounds, and the step reads nothing once they are enough (`StampRounds.first`). Trials find that number below a filter. Where no limit can be passed down, the recursion is
sorted whole, and refused if it reaches 100,000 rows, as an endless one would never be sorted. A finite one of that size is refused needlessly. Such rounds now pay for their stamps under a limit too.

**Left.** The order within a round that PostgreSQL's planner chooses, as that of a join with a table, is not kept. Nor is that of an uncorrelated recursion whose rows are streamed to the client with no limit, where a cursor must be able to end it.
Limits above a union, `random()` or a join [came later](limit-does-not-end-its-source.md).

**Tests.** `CorrelatedRecursionTest`, `EndlessSourcesTest`.
