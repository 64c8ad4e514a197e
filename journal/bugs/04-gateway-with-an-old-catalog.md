# A cut-off gateway wrote into the table that used to have the name

**Found by** review, and shown on real processes by an independent tester (a model).

**How it showed.** After a rename and a `CREATE TABLE`, or a swap of two tables, a gateway that could not hear the controllers acknowledged up to 20 of 20 rows into the old table.

**Cause.** A gateway used its catalog at any age. DDL waited only for the gateways that were up, and `CREATE TABLE` for none.

**Fix.** A gateway begins a statement only under a lease of 3 s (`CatalogLease`). The controllers renew it, and so do any two tablet servers, which also hand on
their catalog. A change succeeds without a gateway's word only when at most one tablet server lacks it and a lease has run out (`CatalogSpread`).
`CREATE TABLE` waits for earlier changes in the same way. An `ALTER`, or a change to a view, is refused beforehand if it could not succeed.

**Options that lost.** A lease from the controllers alone stops writes without them. A version in each request, checked by tablets, misses the statements that ask
no tablet (a key outside the old type's range, a view of constants, a login), and would fail long statements that began in time.

**Cost.** Each gateway reads the catalog's version twice a second, and without controllers asks every tablet server about once a second. With a silent gateway each change takes 3 s more.
With a gateway and two tablet servers silent, changes fail with `40003` or `55000`. A gateway that reaches neither controllers nor two tablet servers refuses statements and logins with `57P03`, as does a
drained one without controllers. Speed was not measured.

**What is left.** The lease rests on clocks that run: a machine that is paused with both its date and its monotonic clock stopped can use the rest of it afterwards. A gateway that is cut off before it has heard
that it is drained is waited for only while most servers of some tablet are silent too.

**Test.** `CutOffGatewayTest`. `OneHistoryTest.aForceReturnsOnlyOnceEveryGatewayInReachHasHeardAndNamesTheOthers` now holds back the tablet servers' catalogs too, since its gateway otherwise hears of the force from them.
