# A cancelled write took effect after the connection's next statement

**Found by** an independent tester (a model).

**How it showed.** A large `INSERT` was cancelled with `40003`, a `DELETE` of all rows succeeded on the same connection, and
thousands of rows were there afterwards. With a paused leader, a read said that a timed-out row was not written, and it
appeared later.

**Cause.** The statement stopped waiting, but the gateway's client went on sending and retrying for up to 30 s.

**Fix.** A session remembers the writes that it has sent until their outcomes are known (`SentWrites`). Its next statement
that reads or writes a table waits for them. Waiting alone is too little, since a write that the client has given up may
still lie in a paused server's socket. So behind each such write goes a delete whose condition cannot hold. The client keeps
the order of a key's writes, and tells the tablet what it gave up: once that delete is answered, the earlier write is applied
or never will be. The client and the tablets are unchanged.

A client with a pool may send its next statement on another connection. So a failed statement also gives its writes a second to
arrive before it answers. With the `DELETE` on a second connection, rows were left in 8 of 8 rounds without that, and in none with it. That
depends on speed, so no test asserts it.

**Cost.** A cancel of a write can take a second longer. While the tablet of a write in doubt is down, its connection can read and write no table, and gets `57P03`. Other
connections, settings, DDL, the system tables and every `CALL` but a backup go on working. `TRUNCATE` and `DROP` need not
wait: a write names its table's generation, so it lands before the seal or never. The bookkeeping for each write is not
measured.

**What is left.** Another connection may still see such a write land, if its tablet is slow or down, or if the first connection
broke. That is within the meaning of `40003`.

**Test.** `InterruptedWritesTest.nothingPassesAWriteThatTimedOut`. `WriteFaultsTest` sent several writes in doubt on one
connection, and now gives each its own. The old series stands beside that, and demands `57014` and no rows.
