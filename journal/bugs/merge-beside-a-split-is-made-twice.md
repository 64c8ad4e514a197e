# A merge that races a split at its key was made twice

**Found by** the simulator, in a scripted test that passed at 7e32c22d and fails at e84c5245.

**How it showed.** Both calls ended, but the controllers had decided on two merges.

**Cause.** A call repeated its work until a poll saw the goal. If another operator undid the work between two polls, it was done again. A pause of 500 ms before a split hid that,
but only once the leader had the answer to its own command, and only for a caller that asked in time. Splits, moves, and the splits and merges of shards had the same fault, with no pause at all.
A merge that waited also removed a boundary that a split had made among its keys meanwhile.

**Fix.** Each such call opens an order in the controllers' state. After every command that could matter, the state machine decides the requests whose goals are met, so no poll and no change of leader can miss that.
A merge unpins its own boundary as it begins, and leaves all other pins alone. The pause is gone.

**Cost.** Two new commands in the log, and a field in the snapshot. Older logs have neither, and replay as they did. An order takes one entry before it begins, in the place of the withdrawal that used to follow it.

**Test.** `MergesTest.aMergeAndASplitThatAreAskedForAtOnceBothEnd`, and `OvertakenCallsTest`, which holds the caller back for each kind.
