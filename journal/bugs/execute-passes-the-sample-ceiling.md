# `EXECUTE` read the source past a role's sample

**Found by** an independent tester (a model).

**How it showed.** A user who was held to 1% ran `PREPARE p (bigint) AS SELECT $1` and `EXECUTE p ((SELECT count(*) FROM t))`, and got the exact count from a scan of the source.

**Cause.** A statement's arguments are computed without the session's sample.

**Fix.** Below 100%, an argument of `EXECUTE` that reads a user's table is refused with `0A000`. PostgreSQL refuses every subquery there. An estimate was no choice: the prepared
statement, which may be a write, would take it for exact.

The other queries that leave out the sample were read. Those of writes are covered by `WriteGuard`, defaults have no subqueries, and `CALL` is for admins, whom no ceiling binds.

**Cost.** That refusal also meets a session that has set its sample itself.

**Test.** `RoleLimitsTest.theArgumentsOfExecuteCannotReadPastASample`.
