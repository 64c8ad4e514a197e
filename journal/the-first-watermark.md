# A table's first sample, and reads of its source

At the automatic rate a read of the source has a watermark, and waits until the table's samples have reached it. It skipped a table whose first sample was still being built.
An independent check of the promises found that this sample could then become ready at a lower watermark: by up to 42 ms with no fault, and by 2 s with pauses.

| option | why not |
| --- | --- |
| Refuse such reads until a sample is ready | A look-up by key would fail for the hour that a large backfill takes. |
| Each gateway waits for the present when it first sees a table ready | A restarted gateway could not read a stuck table, even with marked answers. |
| The keeper's leader remembers the reads | A new leader would not. |
| Announce readiness in one entry, and grant it in a second | It needs a new state in the catalog, and delays every sample. |

The keeper already logs a watermark for each table, and no band becomes ready below it. So a read that waits on a table with no ready sample now raises that watermark through the log.
Steady reads would keep it ahead of the new sample for ever, so the keeper stops once a band is complete. Reads then wait for that band, as they would for a ready one. The cost is one entry for each batch of such reads, during a first backfill only.

The same check found that a running query failed with `XX000` if a column and a sample by it were added meanwhile. Its 1.85 million writes and 12,426 answers under 40 faults showed no loss, wrong row or drift.
