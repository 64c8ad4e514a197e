# Connections outlive a replaced authority, and the console a dropped user

Open.

**Found by** review, and the second by an independent tester (a model).

**How it shows.** A peer stays connected after the authority that signed its certificate has been replaced. A dropped user sees the console's overview for up to 20 s.

**Likely cause.** A certificate is checked only in the handshake. `SqlAccess` remembers a login for 20 s, whatever happens to the role.

**Not yet tried.** Check open connections again at each reload, and forget logins when the roles change.

**Test.** `CertificateReloadTest.aPeerOfAReplacedAuthorityLosesItsConnection` and `aDroppedUserLosesTheConsole`, marked `@KnownBug`.
