# base64 ended with a newline that PostgreSQL leaves out

**Found by** an independent tester (a model).

**How it showed.** `encode(b, 'base64')` had one character too many for lengths of 55 or 56 modulo 57.

**Cause.** A newline followed every 76 characters. PostgreSQL adds none after a padded group.

**Fix.** A line that ends in `=` gets none. It costs nothing.

**Test.** `CornersOfSqlTest.base64BreaksOnlyLinesWithoutPadding`.
