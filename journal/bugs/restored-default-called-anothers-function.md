# A restored default called another user's function

**Found by** an independent tester (a model).

**How it showed.** A table with `DEFAULT price(1)` was restored alone into a cluster without `price`. Inserts failed until an analyst defined it, and the admin's rows then stored her value.
Review found that she could also define it, or a closer overload, before the restore or during it, even a whole one.

**Cause.** A default is stored as text. A restore did not look at what that calls, and `CREATE FUNCTION` guarded only the defaults that could be bound.

**Fix.**

| the cluster has | the restore |
| --- | --- |
| no such function | brings it, with those that it calls. It refuses one that names a table, or calls one that has another overload here. |
| an admin's, the table's owner's, or that of the saved function's owner | uses it, with a notice if it differs from the backup's |
| anyone else's | fails with `42723` |

While a default cannot be bound, only its table's owner or an admin may define a name that it calls. That covers the tables of a running restore, and defaults whose function 0.4 dropped.

**Rejected.** Refusing whenever a function is missing: one table restores into any cluster. Dropping the default: inserts would store NULL.

**Cost.** A job has no session to bind in, so it goes by names. It may bring an overload that the default does not use. It may be refused for one that is missing, if the default needs a session, as `current_user` does.

**A fault of the fix,** which an independent tester (a model) found. A restore revived a dropped `fee(int)`, which then took live statements' calls from its successor `fee(bigint)`.
Now no function is brought if the cluster has one of its name and number of parameters. The default calls that one, with the notice, and if it cannot, inserts that need the default fail.
A second tester then had a default call an overload that had stood beside its own in the backup, with no notice. That is no successor, so such a restore fails with `42883`.

**A function that was under way.** Gateways make these checks, so a `CREATE FUNCTION` escaped if the tables were staged between its check and its command. The command now lists the defaults that were checked, and the controllers
refuse it with `40001` if another has the function's name in its text (`DefaultCalls`). For cluster version 0.4, a restore also compares the functions again before its last step.

**The other way round,** by review: a restore brought a user's `price(int)` beside an admin's `price(bigint)`, whose calls it took. That needed a whole restore, or an overload that was made while the rows were loaded.
Now the controllers refuse the last step with `42723` if the owner could not have made the function beside the present ones. That needs cluster version 0.5.

**A fault of that refusal.** An independent tester (a model) had a restore refused for a dropped `fee(text)`, though the default called `fee(int)`. The default is now bound among the backup's functions first (`SavedFunctions`).
Comparing the parameters' kinds was rejected by argument: `fee('5')` calls the first, and would then call the second.

**Test.** `RestoredDefaultsTest` and `CheckedDefaultsTest`.
