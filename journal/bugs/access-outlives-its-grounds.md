# Connections outlived a replaced authority, and the console a dropped user

**Found by** review, and the second by an independent tester (a model).

**How it showed.** A peer stayed connected after the authority that signed its certificate had been replaced. A dropped user saw the console's overview for up to 20 s.

**Cause.** A certificate was checked only in the handshake. `SqlAccess` remembered a login for 20 s, whatever happened to the role.

**Fix.** `Certificates` checks the peer of every open connection against each new set, at both ends, and closes those that fail. The console trusts a remembered login only under the same version of the roles, and while its gateway holds a lease.

**Cost.** The last step of a change of authority closes the connections from before it. Their calls are repeated on new ones. After any change of a role, each console logs in again.

**Test.** `CertificateReloadTest.aPeerOfAReplacedAuthorityLosesItsConnection` and `aDroppedUserLosesTheConsole`.
