# A dropped or revoked user still committed

**Found by** an independent tester (a model).

**How it showed.** Five seconds after `DROP ROLE`, the user's open `COPY` took a row and committed it. So did a pipeline, and a revoked writer's `INSERT …; BEGIN`.

**Cause.** Only a statement after `BEGIN` noted the right that it needed, for its `COMMIT` to check.

**Fix.** Wherever rows take effect, in an atomic commit or as plain writes, the user as the catalog now has it must be a writer or own that table. A commit first needs the gateway's lease on the catalog, as a statement does. `DROP ROLE` cancels the user's statements, and ends each session that holds a transaction or a temporary table. A new ceiling on idle time binds a transaction that is already idle, a pipeline too, since those hold locks.

**Left.** A commit that the gateway has already sent is not called back. A revoked writer keeps an open transaction, which can only roll back, until it ends or is terminated.

**Test.** `RoleIdentityTest`.
