# Three forms of LIMIT never ended an endless source

**Found by** review and an independent tester (a model).

**How it showed.** The query read its series or recursion to the end if the condition used an outer row, or a subquery and some uses of `random()`. So did a recursive `UNION` with `jsonb` below `UNION ALL`, `random()` or a join.

**Cause.** DuckDB numbers and sorts such rows. [Trials](sorted-subquery-loses-its-order.md) find how many are enough, but have no outer row, prove nothing about a shared random number, and stopped at a union. An outer column in the select list also made the limit a window.

**Fix.** The source is cut at a guess, and a marked row after the others fails the query if the limit reaches it (`GuessedLengths`). The query then runs again with 16 times as many. A `UNION ALL` passes the limit to its branches.
A `UNION` with `jsonb` that no limit reaches is refused at 100,000 rows. A correlated select list is printed outside its limit.

**Found again** by an independent tester (a model): inside `CASE`, such a limit gave an arbitrary row. The guard of the branch went below the numbering, and made the source correlated. The first fix missed `UNION ALL`, so now no guard enters any uncorrelated part that has an order.
Such a part can then fail though no row takes that branch. After such a failure, `DeferFailures` replaces each subquery that has one by a named error, and puts back those that a trial reaches.

**Rejected.** Repeating a query with `random()` until a guess holds, which favours early rows. It gets one guess, of 10 million rows of a series or 100,000 of a recursion, and is refused if that is too few. It is repeated only if a row among those fails.

**Cost.** Such a query on a source of 1,000 rows or more is computed whole before its first row is sent, and perhaps several times. A finite source beyond those sizes can be refused needlessly. Not timed.

**A recursion that itself uses an outer row** counts each outer row's rows inside its step, and stops at the guess. The marked row is there only for those that reached it. All outer rows get the same guess, so one that needs a million rows makes every endless one as long: 2 of 180 generated queries took over 10 s for that. Beside `random()` the guess is 100,000 rounds, which took over 10 s too.

**Left.** `EXISTS` ends an endless recursion under an outer row only if it has a `LIMIT`.

**Tests.** `EndlessSourcesTest`, and the end of `queries.sql`.
