# `KeptMemoryTest` counted the memory of a helper that had not yet returned

**Found by** CI on a crowded machine: 34 MB were alive where 27 are allowed.

**Cause.** A query returns once its scan threads have reported their last unit. Their stacks hold the job, and its unmerged groups, a moment longer. A pause of 700 ms at that point made at least five of the eight cases fail alike.

**Fix.** The test waits for the heap to fall below the same limits, which memory that is really kept never does. It then passes with the pause too. The product is unchanged.
