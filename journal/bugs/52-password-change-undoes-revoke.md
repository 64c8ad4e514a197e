# A user's own password change undid a REVOKE

**Found by** review, and shown on real processes by an independent tester (a model).

**How it showed.** An admin who kept changing her password was still an admin after 6 to 8 of 10 acknowledged revocations.

**Cause.** Every role statement read the role, changed it in the gateway, and wrote all of it back.

**Fix.** The command names only what changes, and the state machine applies it to the role as it then is. An edit that does not enlarge the role needs no room in
the catalog. A comparison with the old role would have worked too, but a busy user could then keep a `REVOKE` from ever getting through.

**Cost.** A new command in the log. The old one still replays.

**Test.** `RoleChangesTest.aNewPasswordLeavesTheKindAlone`.
