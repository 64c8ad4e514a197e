# A gate for estimates

**The problem.** Each check of estimates trades refusals for wrong answers, and most were tuned against the cases that had shown their need. Some were later [eased, and let wrong answers pass](bugs/eased-checks-let-wrong-answers-pass.md).
The only figure for the whole was one run of the hundred questions, on one draw of the hash: 27 useful and 2 far off. The next work is meant to refuse less, so something had to measure it that no threshold of a check enters.

**The design.** Ask Minitable itself on fresh draws, and compare with exact answers. [The manual](../docs/internals/estimates.md#the-gate) has the limits. They come from a prototype's trials, and were set before these runs.
The floors on useful panels and closed intervals were written before the first run too. Without them, refusing everything would pass.

| option | verdict |
| --- | --- |
| A seed for the hash | It would be a switch in the stored format, only for tests. Salting the keys needs none. |
| A new seed of the data for each draw | The keys, and so the sampled hosts, would stay the same. |
| Only the hundred questions | A draw takes a load of 131 s and a cluster, so no eased judge could be tried in CI. |
| Only cases in one process | They lack samples by site, real tails and questions that were not written for the gate. |
| **Both** | The cases run the real `AutomaticRate` over tables in memory. |

## The baseline

This is 0.5.0 (8a8bca51) on a million pages, as the mean of six draws. The second column is with [the rules of 0.6](exact-or-refused.md).

| hundred questions | 0.5.0 | 0.6 |
| --- | --- | --- |
| `auto`: useful; far off; refused | 29.3; 1.3; 69.3 | 29.2; 0.3; 70.5 |
| its figures that miss their limit | none of 1,563 | none of 1,541 |
| at 10%: useful; far off; refused | 73.2; 18.3; 8.5 | 70.7; 17.7; 11.7 |
| intervals that hold at 10% | 96.5% of 6,508 | the same |

No figure missed, because few panels are answered, and most of those have large groups. That limit will bind once more are answered.

| cases | 0.5.0's checks, 3 draws | 0.6, 3 draws | 0.6, 24 draws |
| --- | --- | --- | --- |
| panels: useful; far off | 37.1%; **11.4%** | 37.1%; none | 37.6%; none |
| figures that miss their limit | **6.8%** | 0.5% | 0.2% |

The old checks fail on the nine panels that were added with the new rules: lists, maxima and the latest day. On the first 26 they passed, with none far off.
On three draws no case was answered wrongly, no fair one was refused, and each law's intervals held 95.1% of the time or more.

## The eased judges

| planted | what it breaks, on three draws |
| --- | --- |
| a count's interval a fifth narrower | 87.8% hold |
| three standard errors in place of the allowance for outliers | 70.7% hold for Pareto's law, and 83.3% for rare jackpots |
| no probe may refuse | 28 of 48 biased cases are answered wrongly |
| twice `max_error` | 8.7% of the figures miss their limit |
| no thought of absent groups | 7.7% of the panels are far off |
| a sample's maximum passes for the table's | added with that rule; the gate fails |

All but the last were measured on the first 26 panels.

**Wrong guesses.** The first mutant changed the constant 1.96, and the gate passed with the very same counts: the compiler had copied the constant into the classes that use it. A mutant that changes nothing looks like a blind gate, so each must be seen to fail.
The first run took 259 s, and two thirds of a profile was the loading of the same rows into the engine for each exact answer. Keeping them loaded brought it to 85 s. Both were on a crowded machine.

**Limits.** The questions are judged on the exact answer's first 20 rows, so a wrong row that a top list adds is seen only by the right one that it displaces. A figure gets the allowance for small totals whenever the answer's notice claims it.
The data and the questions are synthetic and model-made.
