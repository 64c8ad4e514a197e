# An UPDATE by keys that makes large rows ends the gateway

**Found by** an independent tester (a model).

**How it showed.** `UPDATE pages SET body = body || $1 WHERE id = ANY($2)`, with 600 kB and 4,000 keys, ran the gateway out of memory. With 100 keys it was answered.

**Cause.** `RowChanges` gathers the new rows of up to 4,096 keys before it spools them, and `ReadSize` goes by the width of the old rows alone.

**Fix.** New rows go to the spool one at a time, also when they are made again after a conflict, and `RETURNING` streams likewise. The old rows are read with a limit on their bytes, within the gateway's [account](../memory-account.md),
so large rows that follow small ones do no harm either.

**Cost.** A read that meets larger rows than it expected is made again; not timed. `RETURNING` may lose the input's order among rows that were made again, if they take over 8 MB.

**Test.** `CrowdsTest.anUpdateByKeysTakesItsNewRowsOneAtATime`.
