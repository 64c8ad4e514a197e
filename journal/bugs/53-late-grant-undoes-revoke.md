# A late GRANT could undo a later REVOKE

**Found by** review, as the same kind as [a late `TRUNCATE`](02-given-up-command-lands-later.md). It was not shown on real processes.

**Cause.** A role command that was given up could be carried out at any later time. A `REVOKE` that found nothing to take away sent nothing, so it
did not stand in the late one's way. And an admin's own `GRANT`, on its way when the right was revoked, won that right back.

**Fix.** Role commands are permitted and withdrawn like all others. `REVOKE` always goes through the log. Each role command names its user, whose right
the state machine checks again.

**Cost.** A `GRANT` or `REVOKE` that changes nothing now needs the controllers.

**Tests.** `LateCommandsTest` for the shared path, and `RoleChangesTest.aGrantThatItsUserSentAsAnAdminIsRefused`.
