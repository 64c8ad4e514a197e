# A block's `ALTER TABLE` let writes follow it, and lost a race with the wrong error

**Found by** an independent tester (a model), in [the fix for Debezium's sink](debezium-stops-at-a-new-field.md).

**How it showed.** A batch of inserts was accepted after the alteration, so a rival's `ALTER TABLE` stopped the commit halfway, with `40003`. Of two alterations that committed together, one got `55000`, where the manual says `40001`.

**Cause.** Writes that are sent together bypass the dispatcher, which has the check. The controllers' refusal was passed on as it was.

**Fix.** Writes are not sent together while an alteration is held. A refused commit looks at the table again, and gives `40001` if it has changed.

**Cost.** None.

**Test.** `EvolvingSinkTest.norByWritesThatAreSentTogether` and `ofTwoThatCommitTogetherOneIsToldToTryAgain`, which both failed without it.

**Open.** An `ALTER TABLE` after a write that was rolled back to a savepoint is still refused with `0A000`.
