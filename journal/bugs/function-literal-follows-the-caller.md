# A function's times were read in each caller's zone

**Found by** an independent tester (a model).

**How it showed.** `is_old(x)`, made in UTC as `RETURN x < '2026-01-02'`, had a `DELETE` in New York remove 29 rows for 24.

**Cause.** A view stored the zone and the moment of its making, and a function did not.

**Fix.** A function with a `RETURN` body stores them too, and both are bound through `Relations.within`. A quoted body is still read by each caller, as in PostgreSQL, and now also inside a view.

**What failed.** At first a function without a stored zone always took its caller's, so a view of 0.4.0 over one lost its own. A tester found that. Such a function now goes by its view, as before (`ReleasedFunctionsTest`).

**Cost.** None in speed or format. A function of 0.4.0 has no stored zone, and nothing can tell which it was, so it must be defined again.

**Test.** `StoredCallsTest.onlyAQuotedBodyReadsItsTimesInTheCallersZone`.
