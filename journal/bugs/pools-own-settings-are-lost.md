# Behind PgBouncer, JDBC clients lose the settings of the pool's connect_query

**Found by** an independent tester (a model). It is open.

**How it showed.** A pool's `connect_query` set `minitable.max_staleness` to 1 s. psycopg saw that. JDBC saw 10 s, and was served
an answer that was 3.5 s old.

**Cause.** A client starts with the [reported `DateStyle`](50-pooler-leaked-the-sample.md) of the pool's first session, which carries
the pool's settings. JDBC replaces that with `ISO`, which the gateway takes for a client that has set nothing.

**Why it is not fixed.** The gateway gets the same bytes in two cases: a `SET minitable.…` as the session's first query, and then
`SET DateStyle='ISO';`. If the first came from `connect_query`, the setting must stay. If it came from the pool's first client, it
must go, or JDBC is given that client's estimates. Keeping it brings back that worse bug, and an error refuses a use that the manual
promises. PgBouncer drops the warning that the gateway sends. Of the other four settings that PgBouncer restores, none can carry a suffix.

**Remedy.** `ALTER ROLE … SET` gives the values to which a hand-over goes back.

**Test.** `PoolerTest.aPoolsOwnSettingsReachAClientThatStartsWithADateStyle` is expected to fail.
