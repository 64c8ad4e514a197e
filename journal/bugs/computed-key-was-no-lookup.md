# A computed key was no look-up

**Found by** an independent tester (a model).

**How it showed.** `WHERE url = lower('…')` or `md5(…)` scanned the table. On a large one the source gave `54000`, and `auto` gave `0A000`.

**Cause.** Keys were read only off literals. The binder folds just casts and five operators, and other constants were computed after planning, and only for samples.

**Options.**

| option | verdict |
| --- | --- |
| Fold every call in the binder | It changes the trees that the rules for digits, estimates and grouping sets match, for every query. |
| Give the binder an engine | Several of its callers have no session. |
| Write Java bodies for the functions that lack one | Generated columns would then accept them, which needs a gate each. |
| Fold where keys are narrowed | Chosen. Reads, writes and the rules for estimates all pass through `KeySelection.of`. |

**Fix.** `ComputeConstants` computes the constant parts of conditions on a key with the Java bodies. What only DuckDB computes, such as `decode`, is looked up like a subquery's row (`UncomputedConstants`).

**Left.** A session with a fixed rate does not see such a key of DuckDB's as a look-up: it cannot write by it, and is not told that it lies outside the sample. Such a constant inside `OR` or `= ANY` narrows nothing.

**Test.** The end of `dialect/drilling.sql`, on a cluster that refuses scans.
