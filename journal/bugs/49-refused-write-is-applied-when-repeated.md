# A refused write was applied when its request was repeated

**Found by** the simulator, and shown on real processes by an independent tester (a model).

**How it showed.** An `UPDATE` got `54000`. Once the row was smaller, a proxy delivered the same bytes again, and it was applied.

**Cause.** Tablets remembered only the requests that they had applied.

**Fix.** A mutation's refusal is remembered in the tablet's retry records, on all replicas. A request that is turned away whole, for overload, a full disk or another leader,
is not in the log. For those, attempts are numbered, and a server gives a copy of an attempt the answer of the original (`RepeatedAttempts`).

**Options that lost.** Logging every refusal would have an overloaded server do more work, and a full one use up the room that deletes need.

**Cost.** A field in each request, and up to 4,096 answers in each tablet server's memory.

**What is left.** A copy of an attempt that was turned away whole is judged anew after its server has restarted, or has turned away 4,096 more, unless the client has since written to that range. So the simulator still
takes refusals as uncertain in runs that repeat packets.

**Test.** `ClientWritesTest.aCopyOfAnUpdateThatWasTooLargeIsRefusedByTheNextLeaderToo` and `aCopyOfAnAttemptThatWasTurnedAwayIsTurnedAwayAndARetryIsNot`.
`aCopyOfAnAttemptThatWasTurnedAwayIsNotAppliedAfterARestart` is expected to fail.
