# A row that a commit wrote twice lost a rival's write

**Found by** an independent tester (a model).

**How it showed.** A buffered block ran `UPDATE … RETURNING n`, wrote to a ledger, and stored `n + 1`. Another session added to `n` in autocommit. Every commit succeeded, and 34 of 244 increments were lost.

**Cause.** A row that [two rounds write](checkpoint-overtook-its-block.md) is sent in both, and only the first write had a condition.

**Fix.** If the first write has read its row or made it, `RowStamps` gives each later one the timestamp of the one before as its condition. A rival in between now fails the commit with `40003`.
It keeps 8 MB of keys for a table. Further rows are written once, at the first turn, or deleted at the second.

**Cost.** Such a table's rounds are spooled once more. Speed was not measured.

**Tests.** `HalfwayCommitsTest` has the rival, and `FailedCommitsTest` the rows beyond the limit.
