# A short timeout kept a query worker from ever starting

**Found by** an independent tester (a model).

**How it showed.** On busy cores, 15 of 15 exact queries timed out at 2 s. After one run without a limit the same query took 0.1 s.

**Cause.** A worker that has not answered a cancel within a second is killed. One that was still starting could not answer, so each query began a new start.

**Fix.** The second counts from when the worker is ready.

**Cost.** A worker that hangs in its start is not killed by a cancel.

**Test.** `EngineWorkersTest.aCancelSparesAWorkerThatIsSlowToStart`.
