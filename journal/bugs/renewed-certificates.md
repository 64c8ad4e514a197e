# A renewed certificate died with its authority, or fitted none

**Found by** two independent testers (models).

**How it showed.** After a renewal, clients were refused on the authority's old date, while the metric said 3,650 days. And in a folder that had been through a change of authority, `certs` replaced a good certificate with one that nothing accepted, and exited with 0.

**Cause.** A renewal left `ca.crt` alone, the metric read only `node.crt`, and nothing compared `ca.key` with `ca.crt`.

**Fix.** `certs` finds the authority whose key it has, and renews that too, or writes nothing. The metric has the earlier of the two dates.

**What failed.** Giving the renewed authority a new serial number. Certificates name it by that too, so holders of the old `ca.crt` refused the new set.

**Cost.** Clients outside the cluster need the new `ca.crt` before the old one ends.

**Test.** `CertificateReloadTest.aRenewalRenewsTheAuthorityAndTheMetricGoesByWhicheverEndsFirst` and `aFolderWithTheKeyOfAFormerAuthorityRenewsNothing`.
