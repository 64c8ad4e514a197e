# A dropped user's session got the rights of a new user of that name

**Found by** an independent tester (a model), on real processes.

**How it showed.** After `DROP ROLE ada` and `CREATE ROLE ada … IN ROLE admin`, the old session truncated a table and set the new user's password.

**Cause.** A session looked its role up by name.

**Fix.** Each role that is created or restored gets a random id. A session keeps the id against which it was authenticated, and the controllers check it for role commands.
Roles from older releases have the id 0, which no new one gets.

**Cost.** A new field in the catalog.

**Tests.** `RoleIdentityTest`, and `RoleChangesTest.aDroppedUserCannotSetThePasswordOfItsSuccessor`.
