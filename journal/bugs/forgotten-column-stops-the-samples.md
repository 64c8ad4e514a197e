# A put with a forgotten column stops its table's samples

**Found by** an independent tester (a model), on real processes. It is open.

**How it showed.** All nodes went back to before an `ADD COLUMN`, and a Java client that knew the column put a row. That was acknowledged, and the watermark stood still until `ADD COLUMN _mixed_3 bytea`.

**Cause.** A leader takes a [mark](two-histories-mix-a-column.md) with more columns than it knows, unless its own are of a later alteration, since it may be yet to hear of them. The sample server then waits for a catalog that has the column.

**Considered,** on paper only. The leader could make such a write wait until it has a fresh catalog, and then refuse it. But if the controllers failed just after an `ADD COLUMN`, Java clients' writes would stop until their return.
An undone drop [can be told from lag](write-clears-a-column-that-came-back.md) only because a drop is fenced.

**Test.** `ForgottenColumnTest.aPutWithAForgottenColumnIsRefusedThoughNoneHasTakenItsPlace`, a `@KnownBug`.
