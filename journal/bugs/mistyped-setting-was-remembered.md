# A mistyped setting was remembered for good

**Found by** an independent tester (a model). `cluster start --set backup.location=…` on a running cluster succeeded. After a stop, every start failed, and no option removed the setting.

**Cause.** Only a role that starts can tell that a setting does not exist. New settings are recorded after a start succeeds, and this one had started nothing.

**Fix.** When a node refuses a remembered setting as unknown, the command forgets it and says so. The next start works. A bad value can be replaced with `--set`, as before.
Checking the names at once would need a second list of all settings, beside the code that reads them.

**Cost.** One start fails.

**Test.** `CommandLineTest.aMistypedSettingThatNoNodeWasStartedWithIsForgottenOnceItIsRefused`.
