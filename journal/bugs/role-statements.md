# A role's setting was logged, and SUPERUSER was lost beside IN ROLE

**Found by** an independent tester (a model), on real processes.

**How it showed.** The text of `ALTER ROLE … SET` was in the gateway's log and in `minitable.slow_statements`. `CREATE ROLE x SUPERUSER IN ROLE writer` made a writer.

**Cause.** That form of `ALTER ROLE` is a statement of its own in the parser, and was not among those whose text is hidden. `IN ROLE` was applied last.

**Fix.** Its text is hidden too. A role gets the highest kind that the statement names, and `SUPERUSER NOSUPERUSER` is refused as in PostgreSQL.

**Cost.** None.

**Test.** `RoleIdentityTest`.
