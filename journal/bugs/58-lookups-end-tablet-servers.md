# Many lookups of large rows end tablet servers

**Open.**

**Found by** an independent tester (a model).

**How it showed.** 100 to 150 sessions each looked up 30 rows of 900 kB, on tablet servers with heaps of 512 MB. The leader ran out of memory, the gateways tried the next, and two or three servers were down within seconds.

**Cause.** `ReadService` bounds gets by their number, and each by 32 MiB, but not their total bytes. A get stops counting when its reply is built, not when it is sent.

**Fix.** None has been tried. The server needs one account of bytes, which a reply holds until it is sent.

**Test.** None yet.
