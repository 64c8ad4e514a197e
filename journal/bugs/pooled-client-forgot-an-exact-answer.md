# Behind PgBouncer, a client read older rows after an exact answer

**Found by** an independent tester (a model).

**How it showed.** Under `auto`, with a stuck watermark, a client read `v = 1` from the source. After another client had used its session, it read `v = 0` from the sample, where a direct connection gives `72000`.

**Cause.** The session's highest watermark was reported only with an answer that had a watermark of its own, and only as a lead over that.

**Fix.** It is reported whenever the session is ready. With no last watermark it is a lead over 0, which gateways of 0.6 also read.

**Test.** `AutomaticRateTest.theSourceIsReadWithoutAWatermarkWhileTheSamplesAreStuck`, and `PoolerTest.aClientThatHasReadOnlyTheSourceCarriesThatBoundToo`.
