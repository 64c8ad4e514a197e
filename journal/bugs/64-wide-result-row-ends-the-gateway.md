# One wide result row ends the gateway

**Open.**

**Found by** an independent tester (a model).

**How it showed.** A `SELECT` or `RETURNING` list that named a value of 900 kB 1,600 times ran the gateway out of memory.

**Cause.** The limit on a result row holds only for rows that DuckDB computes. `Conversation` encodes a row of any size.

**Fix.** None has been tried. Every row must be held to the limit while it is encoded.

**Test.** None yet.
