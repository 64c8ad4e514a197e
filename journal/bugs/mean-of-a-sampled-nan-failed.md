# A mean failed with `XX000` if a sampled value was not finite

**Found by** an independent tester (a model), under `auto` and with a bound at a fixed rate.

**Cause.** `Moments.centralSkew` passed NaN to `Math.clamp` as a limit, which throws.

**Fix.** The skew is NaN then, as the other moments are.

**Cost.** None.

**Test.** `InfiniteValuesTest.oneThatIsSampledIsTheMean`, which was not run without the fix. The tester's script failed before it, and passes.
