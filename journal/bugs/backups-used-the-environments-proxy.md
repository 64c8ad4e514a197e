# Backups went through the environment's proxy

**Found by** review.

**How it showed.** The manual promised that only the endpoint is contacted, and had been given an exception for `http_proxy` and `https_proxy`.

**Cause.** The SDK's client reads those variables, and the JVM's properties, unless it is told not to.

**Fix.** It is told not to. An operator who needs a proxy names it in `backup.s3.proxy`, which takes no password.

**Test.** `VerifiedUploadsTest.onlyTheSettingSendsRequestsThroughAProxy`.
