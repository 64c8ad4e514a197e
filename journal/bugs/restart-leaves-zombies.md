# A restart in place left the node's engine workers as zombies

**Found by** an independent tester (a model), on real processes, in 3 of 3 restarts with a worker.

**Cause.** The process keeps its id through `execv`, and so its children. They ended when their pipes closed, but the new run did not know them and never collected their status.

**Fix.** `Restart.inPlace` kills its children and waits for them first.

**Cost.** A child that hangs in a disk delays the restart by 5 s.

**Left.** Such a child, or a worker that starts in the instant before `execv`, still stays as a zombie until the node ends. It holds a process id and nothing else.

**Test.** `RestartTest`.
