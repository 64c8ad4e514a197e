# Behind PgBouncer, writes in doubt and the last watermark stayed with the session

**Found by** an independent tester (a model). The order of watermarks across tables was found by review.

**How it showed.** In transaction mode a client got `40003`, found no row on the same connection, and the row landed later. In
session mode a new client waited for a former client's write. `SHOW minitable.last_watermark` gave another client's watermark.

**Cause.** All of these belonged to the session, and only [settings](50-pooler-leaked-the-sample.md) followed a client.

**Fix.** The report of `DateStyle` has two more places. One holds the last watermark, which the client's next session shows, and
below which it reads no table. The other holds a random receipt, under which the gateway keeps the unsettled writes
(`WritesInDoubt`). When PgBouncer hands a session over, the session gives up its writes for those of the new client's receipt.

**What lost.** Forgetting the writes at `DISCARD ALL` would let a direct client pass its own write. Refusing an unknown receipt would
shut out a pool's clients for good once their gateway had restarted.

**Cost.** A sample read at a new watermark sends one more `ParameterStatus`, and PgBouncer sends a `SET` more often. Neither is
measured. A direct client that spells `SET DateStyle='…';` as PgBouncer does gives up its wait for writes in doubt.

**What is left.** Another gateway does not know the receipt, and does not wait. It could not settle the writes either, since only
the client that sent them keeps their order; it would have to ask the first gateway, by a new call. This is a known issue. A gateway
keeps 10,000 receipts, and drops them if its heap runs out. PgBouncer's 125 bytes have no room for a client's highest watermark beside
its last. So after a read at an older one, as by `read_at`, the next session orders tables only from that.

**Test.** `InterruptedWritesTest.writesInDoubtFollowTheirClientThroughAPooler`, and in `PoolerTest`
`theLastWatermarkFollowsItsClient` and `aClientsNextSessionDoesNotGoBelowItsLastWatermark`.
`InterruptedWritesTest.writesInDoubtFollowTheirClientToAnotherGateway` is expected to fail.

## Three faults of that fix

An independent tester (a model) found them with PgBouncer 1.18. PgBouncer drops a client whose `SET` fails, and with the watermark
in the report nearly every hand-over sends one.

- **An outage dropped clients,** where they should have got `57P03`. The `SET` waited for a current catalog. Now a `SET` of a
  reported setting uses the catalog that the gateway has, as `ROLLBACK` does. No such setting has a ceiling, and the next statement
  still waits for the catalog and checks its user. Test: `PoolerTest.aGatewayThatIsOutOfTouchHandsOverAndRefusesOnlyWhatFollows`.
- **A lowered ceiling dropped clients.** Their carried values were refused as if newly chosen. Now they are stored, and capped when
  read, like those of a direct session. Test: `PoolerTest.aHandOverIsCappedByALoweredCeiling`.
- **A second write in doubt could keep the first one's receipt.** PgBouncer then saw no difference on the first one's session, which
  did not wait for the second: a read found no row, and the row landed later. Now any new write ends the old receipt.
  Test: `InterruptedWritesTest.aPooledClientsFormerSessionWaitsForItsSecondWriteInDoubt`.
