# One path for a write, built on the atomic commit

**The problem.** A block's `COMMIT` sent its tables one after another, in an order that tried to make a halfway stop harmless. Three scripts on blocks of 40,000 rows showed that
it was not: one rival write or a killed gateway left a part in 23 of 36 commits, and once every row was deleted and in no total. Each rule had a counterexample, since the same
statement can be a copy, which must go first, or a checkpoint, which must go last. A statement, a `COPY` and a batch could stop halfway too.

**The decision.** The rules are deleted, and every write goes through `Delivery`, which holds it, commits it, or sends it row by row. Only the first of the options below was
already built. The others were reasoned through and not measured, unless a figure is given.

## What a transaction holds

| question | options | chosen, and why |
| --- | --- | --- |
| How are held rows kept? | A spool that is folded at the commit, with one bit for each key; sorted runs; or a log with an index by key. | The log (`HeldLog`). A read by key needs the row's values, which the bit lacked. Each entry carries its key's net write, so the commit folds nothing, and `ROLLBACK TO` cuts the log off instead of copying it. Sorted runs would give key order, but need merges of thousands of runs at 16 GB. |
| Does a lone statement go through that log? | Always; or only beside others. | Only beside others. The log would double the disk that a large `COPY` needs, and read each key before it is staged. Both ways end in `AtomicCommit`. |
| What does a block's read of a row that it has patched depend on? | Nothing; or the stored version. | The version. An application may update a row in order to lock it, read it, and write what it has computed. PostgreSQL makes that safe, and without the condition it would lose an update. |
| What is the `_commit_ts` of such a row? | NULL; the old one; or a refusal. | A refusal. Programs use the column as a version, and either value would be a wrong answer. |

## A pipeline must not fail with 40001

In 0.5 a batch of counters succeeded whatever its rivals did, since each row was computed again. It must still. But PostgreSQL answers each statement before the Sync, and it can,
because it locks the row then. A held `UPDATE … WHERE state = 'new'` that has said `UPDATE 1` cannot take that back.

| option | why it lost, or won |
| --- | --- |
| Stage each statement as it runs, and so lock as PostgreSQL does. | The younger of two commits gives up its locks, and then the older has changed the very rows that it has answered for. So this needs one of the others anyway. An idle client would hold locks too. |
| Hold the answers back, and run the whole pipeline again. | A batch of 1,000 counters starves beside single writers, and so does any large `UPDATE`. A `COPY`'s input, and a Parse, cannot be repeated. |
| **Hold back only counts that could change, and run again only the statements of the key that missed.** | Chosen. A key that misses stays locked, so the second try cannot miss. Plain inserts and upserts of given values have no such count, so loaders' pipelines have no bound but the spool. |

The rule that follows: **no answer that a rival could still make untrue is sent before the commit.** If one has to be sent, as at a Flush or for `RETURNING`, the transaction commits early.

DDL outside a block takes effect at once, as in 0.5. Held, it could lose a race that it used to win, such as that of two `CREATE TABLE IF NOT EXISTS`, and nothing could run it again. The exception is a `TRUNCATE` ahead
of all rows, since a reload that fails would otherwise lose the table's rows. It can simply follow a rival's truncation, and after any other change it goes first by itself, which is the order that 0.5 had.

Three things that I had wrong at first:

- I meant to log only the changes that were applied. But `n = n + 1` followed by `DELETE … AND n > 11` may leave the row alone at first, and must delete the rival's. So a statement that looks at a held row leaves an entry too.
- I meant to run statements again only at the commit. If the rival has deleted a row that the pipeline has patched, a later upsert sees no row, yet its insert cannot follow the patch, and it would loop. So a read that finds a broken condition runs that key's statements again at once.
- A statement counted as having had an effect as soon as it began to hold. One that then met another gateway's `TRUNCATE` could no longer start over with the newer catalog. `BatchesTest` found that.

## What stays row by row

One row needs no commit, so a prepared write keeps its path on the socket's thread. `import`, `by_key`, the sweep of a large `DELETE` and `minitable.atomic = off` keep their rates. `OrderedGroup` stays
for the last of those, and for an unfinished upgrade.

Without atomic commits, a block is taken only if a halfway stop loses no row: it changes one table and deletes nothing, or reloads it. Under `minitable.atomic = off` any other block is still atomic, since
refusing it would gain nothing. The trial writes that a large statement sent ahead are gone, so a row-by-row load no longer finds a dead tablet before it writes to the others.

A `RETURNING` list that can fail, such as `1 / n`, is computed once before the commit and once after. Otherwise its error would come with the rows written.

**Results.** The three scripts now leave no part in 16 commits, and no query saw one. With six of the rules above taken out together, 13 of 48 tests failed, some for each rule's case.
The rates of `COPY` and of batches were not measured for this entry. `bench/sql-writes commits` times them.

**Tests.** `ImplicitTransactionsTest` puts a rival between a pipeline's statements and its Sync. `BlocksTest` reads own writes, `StoppedCommitsTest` commits beside a tablet without a majority, and `HeldLogTest` compares the log with a list.
