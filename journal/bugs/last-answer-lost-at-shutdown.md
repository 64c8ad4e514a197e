# A stopping gateway could drop its last answers

**Found by** `InterruptedWritesTest.aStoppingGatewayLetsAPipelineAndACopyFinish`, which failed once on a loaded machine.

**How it showed.** A `COPY` finished during a shutdown, and its client got a closed socket with no answer at all.

**Cause**, from reading. The gateway stopped its I/O threads as soon as the last session's thread had ended, and they close
their sockets before they run the writes that are queued. Closing a session also dropped whatever a slow client had yet to take.

**Fix.** A socket closes after its last write, or after 5 s, and the gateway waits for its sockets, not for its sessions.

**Cost.** A client that does not read holds its socket and its buffer for 5 s longer.

**Test.** `ConnectionTest` shows the close. The race with the I/O threads has only the test that found it.
