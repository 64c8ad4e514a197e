# `SELECT *` of large rows in the console ended the gateway

**Found by** an independent tester (a model), with rows of 1 MB and three browsers.

**Cause.** The console bounded rows and not bytes, held them four times over in the gateway's heap, and ran any number of queries at once.

**Fix.** It fetches one row at a time from a cursor, and stops after a million characters. The driver refuses a row of over 8 MB. Eight queries run at once, and others wait.

**Cost.** The console shows fewer rows when they are large, and says that they are the first.

**Test.** `ConsoleTest.aListingIsCutByItsSizeAsWellAsItsRows`.
