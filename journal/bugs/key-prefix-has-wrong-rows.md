# KeyRange.startingWith gave the wrong rows for a prefix that is not text

**Found by** review, after an independent tester (a model) saw the prefix `a` of a compound key give the rows of `ab`.

That much is the method's purpose, as in the manual's `com.`, and programs and the planner rely on it. `KeyRange.withColumns` matches whole columns, and the manual now names both.

**How it showed.** The prefix 1 of an integer column covered 0 to 254. A prefix of `bytea` missed the keys that went on with the byte FF.

**Cause.** The method cut off the key's last byte, which is a terminator only in a string, and ended the range at FF, which only text cannot hold.

**Fix.** It goes by the last column's kind. That costs nothing.

**Tests.** `KeyTest.anIntegerIsThePrefixOfNoOther`, `KeyTest.aPrefixOfBytesCoversAllThatStartWithIt`.
