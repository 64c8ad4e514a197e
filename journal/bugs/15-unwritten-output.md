# `salvage` exited with 0 when its output could not be written

**Found by** an independent tester (a model): 689 of 5,000 rows reached a file that could not grow. The manual's next step is to delete the original.

**Cause.** `System.out` throws nothing. Every command prints through it.

**Fix.** `Main` asks it for errors after any command, says so, and exits with 1.

**Cost.** A pipe that closes early, as `| head` does, now gives that error too.

**Test.** `CommandLineTest.aCommandWhoseOutputCannotBeWrittenFails`.
