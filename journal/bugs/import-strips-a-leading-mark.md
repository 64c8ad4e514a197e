# Import took the start of a first value for a byte-order mark

**Found by** an independent tester (a model).

**How it showed.** After an export and an import, a key that began with U+FEFF had lost it, and `--replace` overwrote another row.

**Cause.** `COPY` skips a mark at the start of its input, and `import` sent the value there.

**Fix.** `import` always sends a mark of its own first. The test of an empty file then showed that `COPY` read a lone mark as a row, which it no longer does.

**Cost.** None.

**Test.** `ImportTest.aFirstValueKeepsItsLeadingZeroWidthSpace`, and `StoredValuesTest.aByteOrderMarkAloneIsNoRow`.
