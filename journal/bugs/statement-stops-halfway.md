# A statement wrote to some tablets, though another was down

**Found by** review.

**How it showed.** One tablet had no majority, or a full disk. A large statement wrote a part of its rows to the others, and ended with `40003`.

**Cause.** Nothing asked the tablets before the first write.

**Fix.** A statement of more than 4,096 rows first sends each of its tablets a write that cannot apply (`TrialWrites`). If one refuses, nothing is written, and the error says so.

**What is left.** A smaller statement, or a fault that begins later, can still leave a part, and so can a large `DELETE` that loses its snapshot. Each ends with `40003`. Only a commit across tablets would end that.
Trying every statement would double the commits of an ordinary batch, and waiting without a limit would hold the gateway's memory for as long as the tablet is down.

**Cost.** One more commit on each tablet, and one more pass over the spool. Speed was not measured.

**Test.** `HalfwayStatementsTest`. `ExpiryTest` has the `40003` of a large `DELETE`.
