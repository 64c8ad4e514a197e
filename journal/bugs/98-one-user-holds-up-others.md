# One login's heavy queries hold up its dashboards, and a new ceiling does not bind it

**Found by** review of the journal's own measurements. It is open, and no fix has been tried.

**How it showed.** Beside twelve heavy sessions of the analysts' own user, the dashboards' p99 was 11 s. `ALTER ROLE … SET` does not limit the sessions that are open.

**Cause.** Servers are shared by user, not by session. A session copies its role's ceilings when it logs in.

**Test.** `RoleLimitsTest.aNewCeilingBindsAnOpenSession` is expected to fail. The delay has no test, since it is a matter of speed.
