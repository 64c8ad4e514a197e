# A local cluster restarted a node before its killed process had ended

**Found by** CI, once: in `PromisesTest` a restarted tablet server found its port in use. The logs of that run were not kept.

**Cause,** by reading. A local cluster knows a node's process by its arguments. A killed process loses those at once, but keeps its sockets until its last thread has ended, and a thread that waits for a busy disk cannot be killed. The launcher waited only 10 s for the ports.
A new process also has no arguments for a moment, in which a second look could have launched it again.

**Fix.** While the earlier process is still ending, the launcher waits up to three minutes for its ports. It returns only once the new process can be recognized.

**Cost.** None, unless a process is stuck.

**Test.** `SlowExitTest`, which failed without the fix. The moment after a launch has no test.
