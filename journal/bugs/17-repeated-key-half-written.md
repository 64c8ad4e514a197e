# A file with a repeated key was half written

**Found by** review, and shown by an independent tester (a model).

**How it showed.** Once another session's prepared statements had spent the gateway's shared memory, a file of 20,001 lines
with one repeated key left 20,000 rows. The manual promises that a bad file writes nothing, and excused this in its table of
limits.

**Cause.** With no memory to grow its table of keys, a statement stopped remembering them, and left repeats to the tablets.

**Fix.** The table then grows into a mapped file in the spool. If that is full too, the statement fails before it writes.
`ON CONFLICT DO UPDATE`, which was refused past the memory, now works too.

**Cost.** Up to 64 bytes of spool a key, and only when the memory is spent. Speed not measured.

**Test.** `SeenKeysTest`, with budgets of 1 MiB and of nothing.
