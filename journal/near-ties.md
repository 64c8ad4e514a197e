# Near ties are a limit of the design

**The problem.** At a fixed rate, 14% of the biased queries over groups that nearly tie were answered. The README listed that as an open wrong answer, since nothing showed that no rule was left to try.

**What passes.** On 255f98a1, `BiasTest` with the `TIED` shapes, seed 53 and 40 queries answers 29 of 204 biased runs. They come from eight queries: a median, a minimum, a maximum or a spread of tied groups, and a threshold that some groups all but touch.

**The attempt.** All of these end in one probe, which runs the aggregate on six halves of the sample. So one rule there would cover every shape. Each run's halves were recorded with the probe's own test of drift switched off, and some 70 rules were then applied to the records:
a limit on the halves' mean distance from the whole (today's drift), on their root mean square distance, on the median one or on the worst, alone or together. Seed 54, with 80 queries, had not been used before.

| refuse if | seed 53: biased answered; safe refused | seed 54 | answers over 30% off, both seeds |
| --- | --- | --- | --- |
| never | 27.5%; 2.0% | 34.2%; 4.2% | 163 |
| **the drift is over 5%, as today** | 13.2%; 6.1% | 17.4%; 9.0% | 52 |
| over 4% | 8.8%; 7.8% | 15.6%; 10.7% | 46 |
| over 2% | 5.9%; 14.4% | 8.9%; 18.4% | 37 |
| over 0.5% | 4.4%; 38.1% | 4.6%; 37.0% | 25 |
| today's, or the mean square distance is over 20% | 9.3%; 10.9% | 14.5%; 16.1% | 23 |
| today's, or it is over 5% | 2.5%; 28.6% | 3.7%; 32.1% | 9 |
| today's, or the worst half is over 10% away | 4.4%; 18.9% | 6.6%; 24.1% | 12 |
| today's, or it is over 5% away | 1.5%; 43.1% | 0.9%; 42.9% | 6 |

*Safe* runs are those on well-filled groups: 1,692 with seed 53. The product gives 14.2% and 5.9% there, not 13.2% and 6.1%, since it skips four halves when the first two agree.
No rule answered fewer biased runs without refusing more safe ones. The sixth line halves the far-off answers, and loses 368 answers that were within 10% to stop 29. The last refuses two safe queries in five, and still lets biased ones through.

**Wrong guess.** The spread of the halves looked as if it would separate far-off answers for nothing, since a coin toss at a cut flips between halves. But safe queries near a cut flip too, and several answers that were off twofold had six halves within 2% of the whole.

**The argument.** Take a table in which a group has exactly as many rows as a threshold, and add one row to it. Unless that row is sampled, the two tables give the same sample: 99 times in 100 at 1%. The group passes in one and not in the other, so their answers differ by a whole group.
A rule sees only the sample. It answers both, and is wrong for one, or refuses both. To be safe it must refuse whenever some group *could* lie across the cut, or the groups could be tied, and most groups of a dashboard could: days, hours and shards are nearly equal by nature.
So a rule only picks a point on the curve above. A median or an extreme is no different: groups that tie and groups that differ by one standard error give nearly the same samples, and the bias of the first is of the size of that error.

**The choice.** Today's point stays. The row moves to the README's limits of the design, and `BiasTest` keeps its `@KnownBug` case, as the other limits do. A larger sample shrinks the bias with the root of its size.
