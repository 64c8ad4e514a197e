# Import dropped rows whose values were all empty

**Found by** an independent tester (a model).

**How it showed.** A row `""`, and a row `,` whose key came from its partition's folder, were not stored, and nothing said so.

**Cause.** Any record of blanks was taken for a gap in a spreadsheet.

**Fix.** A record is a row if it has an empty text, or has delimiters and lies in a partition. Elsewhere a row of NULLs cannot be told from a gap, so it is still skipped, and a note counts those.

**Cost.** A spreadsheet that quotes even its gaps now gives rows of empty texts.

**Test.** `ImportTest.emptyTextsAndAPartitionsNullsAreRowsAndOtherBlanksAreCounted`.
