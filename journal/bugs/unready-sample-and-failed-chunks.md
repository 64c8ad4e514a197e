# Two faults of benchmarks that did not show again

Neither is explained, and neither has a test.

| seen | what an independent tester (a model) ran | result |
| --- | --- | --- |
| After one restart the 1% sample was not ready, and 120 panels missed. | Three restarts of all nodes. | No `55000`. [A long stop](long-stop-rebuilds-samples.md) gave that symptom, and is mended. |
| With [20 shards](../twenty-shards.md) and 400 million rows, 11% of a backfill's chunks failed, and no answer was checked. | 20 shards twice, but on only 16,000 rows. | None of 138 snapshot messages failed, and 3,415 panels equalled PostgreSQL's. So small a run cannot backlog a store, which is the suspect. |
