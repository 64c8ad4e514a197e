# A half-written batch ended with `57P01`, "was not run"

**Found by** two independent testers (models).

**How it showed.** A gateway was stopped, or `pg_terminate_backend` was called, during one pipeline of 3,000 increments. The
client got `57P01`, a third of the increments stayed, and a retry applied them twice.

**Cause.** An error that ends the session went past `Transaction.fail`, which turns any error after a write into `40003`. And
a stopping gateway ended each session whenever it waited for input, in the middle of a pipeline too.

**Fix.** A fatal error goes through `Transaction.fail`, and repeats a `40003` that its pipeline has already given, since a
driver may show only the last error. A stopping gateway ends a session only after ReadyForQuery. Review found one more way: a
session that was terminated after a batch had been sent, and before its first wait, counted as not having written.

**Cost.** A client that stalls in a pipeline or in its login keeps a stopping gateway for the whole 10 s. Its connection then
breaks, which means an unknown outcome.

**Test.** `InterruptedWritesTest`: `aTerminatedSessionOwnsUpToTheWritesOfItsPipeline` and
`aStoppingGatewayLetsAPipelineAndACopyFinish`. The way that review found is a race of microseconds, and has no test.
