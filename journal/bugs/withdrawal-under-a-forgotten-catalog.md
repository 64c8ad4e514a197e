# After the controllers went back, a gateway's commands failed for good

**Found by** the simulator: seed 31001731 at ea10d4e1.

**How it showed.** A command was given up while the controllers were forced from one that had fallen behind. Every later command of that gateway gave `40003`, with all nodes healthy.

**Cause.** Later commands wait until the earlier one is withdrawn. The withdrawal named the catalog version under which the command was given. Controllers that went back are reminded only of a node's latest version,
so they never came to know that one, and answered "try again" for ever.

**Fix.** Each try names the node's present version.

**Cost.** None.

**Test.** `ForgottenCommandTest`.
