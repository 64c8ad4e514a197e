# A FETCH that the driver paged lost rows to a later CLOSE or FETCH

**Found by** an independent tester (a model).

**How it showed.** With JDBC's fetch size at 100, `FETCH ALL` and then `CLOSE` gave 100 of 1,000 rows, and no error. Two
`FETCH 500` gave each other's rows. A `FETCH` that was left early moved its cursor too little.

**Cause.** A `FETCH` took rows from its cursor only as the client asked for pages, and a closed cursor looked like one at its end.
PostgreSQL runs a `FETCH` whole at its first Execute.

**Fix.** A cursor remembers its last `FETCH` (`FetchedRows`). Before another `FETCH`, a `MOVE`, an Execute or a `CLOSE` touches the
cursor, the rest of those rows are set aside, or skipped if nobody can read them any more. A portal that was closed before its end
in any other way gives its reader `34000`.

**What lost.** Running every `FETCH` whole would hold all of a large `FETCH ALL`, which can be paged in constant memory.

**Cost.** Rows that are set aside count as `kept` memory. If there is no room, the later statement gets `53200`.

**Test.** `PagedFetchTest`.
