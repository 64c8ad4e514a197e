# Behind PgBouncer, one client's sample gave others estimates

**Found by** an independent tester (a model).

**How it showed.** In transaction mode, one client ran `SET minitable.sample = '1%'`. The next, which had set nothing,
counted 32,300 rows of 30,001. The manual only warned of it.

**Cause.** PgBouncer hands one session to many clients, and restores only five reported settings for each. The gateway cannot
tell that the client has changed.

**Fix.** Once a session has set any `minitable.*` setting, the gateway reports them all behind the value of `DateStyle`, one
of the five. PgBouncer then sends `SET DateStyle='…';` whenever the session goes to a client with other values, and the
gateway takes the settings from that. They also follow their client to other sessions, which they never did.

**What lost.** A setting that forbids `SET` would be off by default. Reporting the settings under their own names works only
with a newer PgBouncer that is configured for it. `application_name` cannot carry them, since PgBouncer does not restore an
empty value, and drivers parse the other three whole.

**Cost.** A client that reads the reported `DateStyle` sees a suffix after such a `SET`. A direct client that sends a query
string of only `SET`s, with exactly PgBouncer's spelling, has its `minitable.*` settings reset, with a warning for each.
PgBouncer does not pass those on.

**What is left.** Other poolers spell the statement differently, or restore nothing. There a `SET` still reaches other
clients, as any setting does with PostgreSQL. A pooler that restores nothing sends exactly the bytes that one client would, so no gateway can tell. The README has it among the limits.

**Test.** `PoolerTest` plays PgBouncer's part. PgBouncer 1.18 itself was run by hand.
