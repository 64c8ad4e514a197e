# A simulated cluster did not become whole after damage

**Found by** the simulator: `bin/minitable simulate --replay 63007247` at 7daab769. It is open, and has no test.

**How it showed.** After the disaster `damage`, the cluster was not whole, though no node was unhealthy. A forgotten table was listed as kept data. The simulated operator forced the controllers
several times, and then gave up. No replica was replaced for being of another history.

**Cause.** Not traced, and no fix was tried. It is not known whether the product or the simulated operator is at fault, or whether the forgotten table has a part in it.
