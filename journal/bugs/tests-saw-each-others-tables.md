# A test saw the views that other classes had left

**Found by** CI. `OtherClientsTest` expects SQLAlchemy to list no views, and failed on a commit that had passed before.

**Cause.** All classes in one JVM shared a cluster, and Surefire gives each class to whichever JVM is free. So what a test found in the catalog depended on the machine's speed.

**Fix.** The shared cluster ends with its class (`ClusterPerClass`). Dropping the one assertion would have left over 60 classes open to the same fault, through names, users and settings.

**Cost.** Each such class starts a cluster.

**Test.** With the extension off, `OtherClientsTest` fails in the same way after `StoredCallsTest`, `FailedCommitsTest` and `CornersOfSqlTest`.
