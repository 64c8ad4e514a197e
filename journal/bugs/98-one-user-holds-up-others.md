# One login's heavy queries hold up its dashboards, and a new ceiling did not bind it

**Found by** review of the journal's own measurements.

**How it showed.** Beside twelve heavy sessions of the analysts' own user, the dashboards' p99 was 11 s. `ALTER ROLE … SET` did not limit the sessions that were open, and an admin who was demoted kept no limits at all.

**Cause.** Servers are shared by user, not by session. A session copied its role's ceilings when it logged in.

**Fix.** Each statement takes the role's present ceilings, and a ceiling stands in for any value above it. The session keeps its own choice, which holds again if the ceiling is lifted.

**A gap in the fix,** which an independent tester (a model) found. Prepared lookups and batches run without the dispatcher, and kept their old plans and limits. They now take the ceilings with each new catalog
(`aNewCeilingBindsAPreparedLookup`).

**Rejected.** Refusing each statement of a session that is above a new ceiling. A pool's connections would fail until someone ended them, where a new login simply gets the ceiling.

**Cost.** A comparison of two small maps for each statement; not timed.

**Left.** The delay. It is a matter of speed, gives no wrong answer, and ends with the heavy queries. No change was tried.

**Test.** `RoleLimitsTest.aNewCeilingBindsAnOpenSession`, which was expected to fail before.
