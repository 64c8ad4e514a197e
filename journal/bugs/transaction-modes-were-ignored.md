# A transaction's modes were accepted and ignored

**Found by** an independent tester (a model).

**How it showed.** A query string or a pipeline at `REPEATABLE READ`, without `BEGIN`, read two states. A `READ ONLY` block turned writable after a query.

**Cause.** Only a block had a snapshot, and only its isolation level was fixed by the first query.

**Fix.** A transaction without a block has a snapshot too, unless its statement is known to be alone. The first query fixes both modes in any transaction, also against new
defaults and `RESET ALL`.

**Cost.** New refusals: `25001` as in PostgreSQL, and `0A000` for a write behind a read of the source in such a transaction, since it would not start from that snapshot.

**Test.** `TransactionModesTest`.

Another tester found that `set_config('transaction_read_only', 'off', true)` still worked in a block's first query. It runs while its query is bound, so it now fixes the modes itself.
