# `salvage` printed a sample store's columns under their old names

**Found by** an independent tester (a model). After the manual's recipe for changing a type, `price` was the dropped column, NULL in every row. After a swap of two names the values were swapped.

**Cause.** A store took a new schema only if it had more columns, since queries go by position. Its manifest so never learned of a rename or a drop, and `salvage` has nothing else.

**Fix.** The manifest gets the latest schema. The running store keeps the one that it had, so that changes which arrive late are stored as before.

**Cost.** None. A store that was set aside by an earlier version keeps its old names.

**Test.** `LostWritesTest` renames a column before the loss.
