# A full gateway locked the admin out

**Found by** review.

**How it showed.** Once users had `gateway.max_sessions` sessions, the admin got `53300` too, and could neither end one nor raise the limit.

**Cause.** The limit made no difference between users.

**Fix.** Admins can have ten sessions however many others there are.

**Cost.** A gateway can have ten sessions more than its limit. An application that logs in as an admin still uses those up.

**Test.** `AlterSystemTest.anAdminGetsIntoAGatewayThatOthersHaveFilled`.
