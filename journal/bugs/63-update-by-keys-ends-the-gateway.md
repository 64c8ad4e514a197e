# An UPDATE by keys that makes large rows ends the gateway

**Open.**

**Found by** an independent tester (a model).

**How it showed.** `UPDATE pages SET body = body || $1 WHERE id = ANY($2)`, with 600 kB and 4,000 keys, ran the gateway out of memory. With 100 keys it was answered.

**Cause.** `RowChanges` gathers the new rows of up to 4,096 keys before it spools them, and `ReadSize` goes by the width of the old rows alone.

**Fix.** None has been tried. New rows must be spooled as they are computed.

**Test.** None yet.
