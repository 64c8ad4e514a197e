# A hundred questions about a crawl

**The question.** Do the automatic rate, samples by site and look-ups turn a crawl analyst's refusals and noise into right answers? Before them, 28% of public queries were useful at 1%, and 41% far off.

**The method.** `bench/questions` was written by a model that built none of those features and read none of their code. It had read the manual's page for analysts, refusals included.
Nobody who built them saw the questions before the first run on a million pages, and the run on three million used the same build. Large scans were refused, and `max_error` was 5%.

| | useful | far off | refused |
| --- | --- | --- | --- |
| 1 million pages, e1e024f7, no samples by site | 28 | 2 | 70 |
| 1 million, 4c5c3a65 | 52 | 3 | 45 |
| **3 million, 4c5c3a65** | **69** | **2** | 29 |

No question was unsupported. At 3 million, 13 of 19 questions about sites and 8 of 14 joins were useful. Without samples by site, at a million, those were 1 and 0.

**What the figure rests on.**

- Three quarters of the useful answers came from a 10% sample, of 300,000 pages. That is fewer rows than the customer's smallest sample, but a far larger share of each site. So it does not compare with the 28% at 1%.
- The build has [the headline rule](automatic-rate.md), by which not every figure must meet `max_error`. It was not run without that rule.
- It is one draw of the data.

**Far off** were a column of `max` and a list of the most clicked pages. Both have a notice, and no sample can give them.

**Refused.** Of the 29, 23 missed `max_error`, seven of them with an error under 10%. Three join links to their targets, which no sample by one site can. Sums with heavy tails, such as clicks by host, would gain most from an estimate that took the source's largest values as they are. The tails serve only bounds today.
