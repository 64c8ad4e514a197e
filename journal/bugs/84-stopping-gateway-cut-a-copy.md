# A stopping gateway cut a running `COPY` at once

**Found by** an independent tester (a model).

**How it showed.** A `COPY` that needed two more seconds lost its connection right after `SIGTERM`, though running statements are
promised 10 s. Nothing was written.

**Cause and fix.** Any wait for the client ended the session. Now only a wait after ReadyForQuery does; see
[the half-written batch](28-half-written-batch-said-not-run.md), which has the cost too.

**Test.** `InterruptedWritesTest.aStoppingGatewayLetsAPipelineAndACopyFinish`.
