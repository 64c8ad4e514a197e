# Behind PgBouncer, a client was held to others' watermarks

**Found by** an independent tester (a model).

**How it showed.** An analyst who read only a stuck table hung once another client had read a healthy one on the same server connection.

**Cause.** A handover only ever raised the connection's highest watermark.

**Fix.** It replaces it with the next client's own, or with none.

**Cost.** None.

**Test.** `PoolerTest.aClientIsNotHeldToTheWatermarkOfTheOneBefore`.
