# One user took the console, and a rate ceiling broke it

**Found by** an independent tester (a model).

**How it showed.** Beside an analyst's 16 slow queries, the admin's page of panels waited 37 to 57 s. For a user with a rate ceiling, that page and the query box were refused.

**Cause.** All users shared eight turns. The page's own queries asked for `minitable.sample = 'off'`, which a ceiling forbids.

**Fix.** A user has four turns, of 32 in all. A query that reads no stored table runs under the user's own setting.

**Test.** `CertificateReloadTest.aLimitedUserHasTheConsoleAndCannotTakeItFromOthers`.
