# A storm of S3 errors used up the retries of all jobs

**Found by** an independent tester (a model).

**How it showed.** While a store threw many errors, requests failed at their first, and so did their jobs.

**Cause.** The SDK's circuit breaker shares a budget of retries among all of a client's requests, and a server has one client.

**Fix.** The breaker is off. Each request has its eight attempts, with growing pauses.

**Cost.** A job on a store that is down always takes all its attempts to fail.

**Test.** `VerifiedUploadsTest.eachRequestKeepsItsRetriesInAStormOfErrors`.
