# An internal error of DuckDB ended everyone's queries

**Found by** an independent tester (a model), on real processes.

**How it showed.** A join on `OR` failed with `53200`, "most likely for lack of memory", and so did another connection's open cursor.

**Cause.** After an internal error DuckDB refuses every statement of that instance, so the worker ended itself. The node took each end for a shortage.

**Fix.** That refusal protects stored data, and a worker has none, so it is turned off. The query fails with `XX000`, and the worker goes on.
2.0.1 answers this join. A worker that does die is no longer said to have lacked memory: under its cap, a crash and a shortage end it alike.

**Cost.** None in speed. A worker is trusted after an error that DuckDB caught itself.

**Test.** `EngineWorkersTest.anInternalErrorFailsOnlyItsOwnQuery`, and the join in `LargeTablesTest`.
