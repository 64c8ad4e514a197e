# A lone controller could not be drained

**Found by** review.

**How it showed.** `drain_node` was refused, though another controller had joined. To move, a cluster had to go to three controllers for good.

**Cause.** Only a group of three replaced a member. Nodes knew only the controllers in their `--join`, so they would not have found a successor.

**Fix.** A lone voter that is drained gives its place to another controller that is up, once every running node has [a roster that names it](safe-to-stop-counts-only-replicas.md).

**Cost.** The successor needs three addresses in `--join`, of which one may be unused, since with only its own it would found a new cluster. Three controllers still never shrink to one.

**Test.** `LoneControllerTest.anotherTakesItsPlace`.
