# A COMMIT that had written everything said that it was cancelled

**Found by** an independent tester (a model).

**How it showed.** A cancel or a time limit that came as a buffered `COMMIT` ended gave `57014`, and a termination `57P01`, although the rows were written. A loader's
retry doubled them. `INSERT …; COMMIT` did the same without a block.

**Cause.** The commit cleared the transaction's note that it had written. The portal then looked for a cancel once more, as it does before each row.

**Fix.** A statement without rows is not cancelled once its work is done. A commit's writes are remembered until the client has been told that the server is ready, and
a cancel or a termination before that gives `40003`.

**Cost.** A time limit on a later statement of the same query string or pipeline gives `40003` too, where PostgreSQL gives `57014`.

**Tests.** `PortalTest`, and `FailedCommitsTest.aSessionThatIsEndedBehindItsCommitSaysThatWritesStay`.
