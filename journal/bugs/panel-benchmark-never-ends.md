# `bench-panels` never ends

**Found by** review, while the cost of the fixes was being measured. 50f0e81a has it too.

**How it showed.** With 200,000 rows the command printed nothing, and used no CPU. Its main thread waited in `ScanPool`.

**Cause.** A session that has used 250 ms hands its scans to background threads. The benchmark's server runs in a virtual world, whose workers share the one thread that the query was blocking.
No test ran the command. Real servers have real threads, and are not affected.

**Fix.** The benchmark gives the query service a real pool. `--postgres` with a relative path failed too, since the server's programs run in another folder; the path is now made absolute.

**Cost.** None.

**Test.** `PanelBenchmarkTest`. The relative path was tried by hand.
