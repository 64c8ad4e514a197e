# A merge that races a split at its key is made twice

**Found by** the simulator, in a scripted test that passed at 7e32c22d and fails at e84c5245.

**How it showed.** Both calls ended, but the controllers had decided on two merges.

**Cause.** Not traced. The waiting merge may see the boundary again once the split has made it, and take that for its own work left undone.

**Left.** All of it. No fix has been tried.

**Test.** `MergesTest.aMergeAndASplitThatAreAskedForAtOnceBothEnd`, as a known bug.
