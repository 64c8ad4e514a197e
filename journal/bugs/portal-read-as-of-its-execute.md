# A portal read as of its Execute

**Found by** an independent tester (a model).

**How it showed.** A query was bound, a row was updated, and the portal then showed the update. PostgreSQL reads as of the Bind.

**Cause.** A portal started when it was first executed.

**Fix.** `BoundPortal` starts a query of a user's table before anything else can come between: another statement, a Flush, or a Sync inside a block. Its error waits for its Execute.

**What lost.** Starting every portal at its Bind would move the notices of all ordinary queries, and run `set_config` and `pg_cancel_backend` early.

**Cost.** Such a query is bound once more, and runs even if it is never executed.

**Test.** `BoundPortalsTest`.
