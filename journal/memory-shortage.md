# A wrong count when a sample server runs out of memory

## How it showed

`aQueryThatTakesAllTheMemoryFailsAlone` writes and counts while another query eats the engine's 96 MB. It failed now and then, and
was first taken for a flaky test. Run 20 to 70 times at once, it failed about one time in eight, in four ways. One of them, about one
run in fifty, was **a wrong count**: 95 where 98 was right.

| failure | cause | cure |
| --- | --- | --- |
| The wrong count. A full scan was wrong too, and differently (111 rows, a signed count of 90, and 94 was right). | It followed `Failed to commit: could not allocate block`. The append was rolled back and tried again on the same table. We infer that the rollback leaves the columns at different lengths, so that later rows get each other's values. | A table whose commit ran out of memory is never written again. A generation of changes is closed and a new one begun; for a base, the replica is rebuilt. After any other failed append the rows are counted before the retry. |
| `Current transaction is aborted`, at `BEGIN`. | A statement that fails for memory can leave a transaction open that we took for closed. | The session assumes that one is open from before `BEGIN` until a `ROLLBACK` or `COMMIT` is known to have ended it. A failed `COMMIT` is followed by a `ROLLBACK`, whose answer says what happened. |
| `Invalid result set` reached the user as a data error. | The driver drops the message of some shortages. | It is now `53200`, and retried like one. |
| A fold failed for ever with nothing else running. | It read over 20 generations in one statement, and needed more than the limit by itself. A stuck watermark leads there. | Folds go in steps of about four generations. |

The store also now picks the query to stop before it tries its work, so that it cannot hit an innocent one when the hog has just ended.

## Wrong guesses

- That `string_agg` leaked the memory. With `list` in its place the fold failed just as well.
- That a `COMMIT` had taken effect and then failed, so that a retry stored a batch twice. That case is handled, but it was never seen.

Afterwards 70 runs of 70 passed. At one wrong count in fifty, that is only fair evidence for the first cure, and DuckDB's source was not
read for it.
## Removing the kind

The first cure left holes. A torn generation was closed to appends, but a snapshot still deleted from it and `ADD COLUMN` still altered it,
and a retried delete could subtract its rows from the count twice. Each patch was a guess about what DuckDB leaves behind, so we stopped guessing.
Work before a commit touches only the transaction's own storage, and is retried. A commit is tried once, and any write that fails ends all
use of the shard. The torn flag, the counting of stray rows and the analysis of a commit's outcome are deleted.

That alone would let one greedy query rebuild a replica, so commits need memory of their own.

| option | verdict |
| --- | --- |
| A second engine for the writer | Two engines cannot share a table. Not built. |
| `operator_memory_limit` on queries | It says when groupings and sorts spill. We did not expect it to bound `string_agg` or `list`, and did not try it alone. |
| Keep the newest generation's changes in the heap, and replay them | About 150 MB a shard on the slice (calculated), and no help for a base. Not built. |
| Double the limit for every commit | Built, in commit 7cc2db5. Changing the limit took 5% of a core under load, against 0.2 ms in an idle engine, apparently in giving free pages back. |
| Double it for checkpoints, and for commits once the open reads are old enough to have filled it at 4 GB a second | Chosen. |

Twice the limit, and not a little more, because a refused allocation counts as used while DuckDB tries to make room: the test saw
"145 MiB/96 MiB used". For the same reason even a `SET` can fail, which failed 13 runs of 200 until it was moved inside the query's retry.
Then 300 runs of 300 passed with the limit always doubled, and 200 of 200 with the chosen rule, five at a time on a busy machine.

A young query that asks for gigabytes at once, in the millisecond of a commit, can still fail it. That costs a rebuild of one replica, and no answer.
