# The Java client printed a warning where no interface had a hardware address

**Found by** review, when `PlainProgramTest` ran in a bare network namespace.

**Cause.** Netty puts a machine id in the names of its channels. It takes a hardware address for that, and `MacAddressUtil` warns if it finds none.

**Fix.** `Transport` sets `io.netty.machineId`, unless the program has. Netty has no other way to give one.

**Cost.** A program that uses Netty itself, and opens the client first, gets that id in its channels' long names too. They also hold the process id, the time and a random number.

**Test.** `PlainProgramTest`, where only the loopback interface exists.
