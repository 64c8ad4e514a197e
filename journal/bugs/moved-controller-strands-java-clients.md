# Running Java clients never found a lone controller that had moved

**Found by** an independent tester (a model).

**How it showed.** After the manual's move of a lone controller, a running client could open no table.

**Cause.** Clients heard of the controllers' addresses only with routes, and one that has its routes asks for none.

**Fix.** The answer to the call that each client makes every second names them too.

**Test.** `FarControllersTest.aClientThatNeedsNoRoutesHearsOfTheControllersAllTheSame`.
