# Refusing by the data

## The problem

The first estimator refused by a query's shape. It erred both ways. On a crawl of 2.5 million pages, "pages on hosts that we
lost" was 3,896 and came back as 258,400, because any sum of groups' counts was allowed, even when noise had picked the groups.
And 26 of 66 ordinary queries were refused, among them the average of pages a day, where each day had 1,000 sampled rows. The
same text is fair for days and far off for hosts, so no list of shapes can be right.

A prototype in DuckDB had tried rules on results of one number. The best one refused if leaving out groups of under 10 sampled
rows moved the answer by 5%, if the mean of two halves of the sample drifted from it by 5% and by a quarter of their gap, or if
it was empty while groups were thin. It answered 4.3% of the biased queries and refused 7% of the safe ones on full groups.
Counting thin rows alone answered 21%, and halves alone 23%.

## How the variants are run

| option | why not |
| --- | --- |
| Plan each variant as a query of its own, and share equal reads | The planner pushes different things to shards for each, so the reads would be equal only by luck. |
| One query with the variant as a column | Every join, limit, window and subquery would have to learn of it. |
| **Markers in one plan** | Chosen. A marker is a call that the planner cannot push down. It is filled in once for each variant, after planning. |

The first two were rejected on paper. The estimator leaves a marker of doubt wherever an estimate picks among groups, and an
aggregate with a marker under it gets a probe. Markers with no probe above them are taken out before planning, so one pass is
enough and other queries keep their plans.

The probe compares the aggregate that used the groups, not the final result. A final result has limits, text and differences of
near-equal numbers, which either hide a bias or invent one.

Medians of 15 alternating runs on 400,000 sampled rows, at a load average near 100, so only the ratios mean much:

| groups | `sum(n)`, not checked | `max(n)`, checked |
| --- | --- | --- |
| 60 days | 32 ms | 84 ms |
| 10,000 domains | 46 ms | 301 ms |

## What the prototype's rule lacked

Each of these came from a query that it gets wrong. They were not measured one by one.

- **Leaving thin groups out refuses "top five and other"**, since the tail is rightly in "other". Under a rank or a threshold on
  size they are now ranked last and kept.
- **Halves cannot see a rare event.** With no spam sampled, `HAVING sum(spam) > 0` is empty in every half. One variant gives
  each empty total a row, and lets each maximum pass its bar.
- **"Empty while groups are thin"** refused "hosts with over 10,000 pages" when there are rightly none. Few thin rows are now asked
  for only where groups are matched, or picked by something other than size.
- **Many rows.** The drifts of totals are added as absolute values, since "top" and "other" err in opposite directions. Those of
  averages keep their signs, since each row has noise of its own. Rows that a half lacks are pooled: otherwise a swap of the fifth
  and sixth group looks like a bias.
- **Listings.** The top five broken down by hour is still a listing of the top five, and is not checked. Checking it would cost
  four of the dashboard panels their pushed-down limits. An estimate shown without its group, as in `ORDER BY count(*) DESC LIMIT 1`, is a maximum and is checked.

## Choosing the limits

`BiasTest` generates nested queries, and runs each on 12 independent samples of about 4,000 rows. A query is *biased* if the mean
error of its unchecked answers exceeds 10% and their standard deviation. It is *safe* if that error is under 3% or half a
deviation, and the deviation under 25%. The features of 3,552 biased and 2,148 safe runs, on seven shapes, were saved and the
rules compared on them. With no test of drift, 12.9% of the biased were answered.

| drift test | biased answered | safe refused, on full groups |
| --- | --- | --- |
| one pair of halves, 5% and a quarter of their gap (the prototype's) | 3.2% | 4.8% |
| one pair, 5% | 2.7% | 4.9% |
| one pair, 8% | 3.4% | 3.2% |
| three pairs, 5% and half a standard error | 3.2% | 3.6% |
| **three pairs, 5%** | **2.2%** | **3.8%** |
| three pairs, 6% | 2.4% | 3.3% |
| three pairs, 6%, and reversing close calls | 1.9% | 3.8% |
| seven pairs, 5% and half a standard error | 3.2% | 3.5% |

The last column leaves out 0.6% that a fault refused: groups made from an empty set of leaders were taken for unsampled ones.

- I expected the allowance for chance to spare safe queries. It spared almost none, and let more biased ones through.
- I expected much from a variant that reverses each comparison within one standard error of its bar. It was built, gained no
  more than moving the 5% does, and was removed.
- Three pairs beat one. Seven gained little more, and double the cells that shards send. The second and third pair run only if the first drifts
  by 0.5%.

## On data that was not tuned to

| run | biased answered | safe refused, on full groups | then |
| --- | --- | --- | --- |
| seed 11; 13 shapes, 6 of them new; drift of 6% | 5.9% of 2,623 | 4.2% of 2,580 | Back to 5%. A group of one sampled row now counts as 1/f groups in a count, median or minimum. |
| seed 21; 5 more new shapes | 4.8% of 876 | 3.4% of 1,368 | One query, 12 of the 42, skipped more ranks than the sample had groups. Skipped groups must now be filled. |
| seed 31; all 18 shapes; final rules | **3.8%** of 2,388 | **3.8%** of 2,388 | |

So the tuned 2.2% was flattering, and the margin under 4% is within the noise: a query's 12 runs go together, and one query moves the
figure by half a point. No shape of the last run was new, though its seed was.

- Bias that comes only from groups with no sampled row is counted apart. In the last run 47 of 72 such runs were answered. Only a notice can help.
- Of the safe queries on tables with thin groups, 45% are refused.
- Queries that form groups of events alone, a tenth or a thousandth of the rows, do not count as well filled in any table. I made that
  rule after seeing them refused: for the rare event before tuning, where they were 24 of 44 refusals, and for the common one after seed 11.
- What gets through is mostly a threshold or a maximum among groups of nearly equal size. A sample of such groups looks just like
  one of groups that really differ by that much.

## The dashboards

The 100 panels ran on a 10% sample of 4 million rows with each of their windows, 488 statements in all. Two panels are checked and
pass. One is refused at every window, `slowest_big_hosts`: the 20 slowest hosts among those with at least 10 pages. Unchecked, it gives:

| window | of the true 20, listed | listed with under 10 pages | mean of the times shown | those hosts' true mean |
| --- | --- | --- | --- | --- |
| 15 minutes | 5 | 15 | 5,194 ms | 3,743 ms |
| 1 day | 1 | 16 | 9,072 ms | 5,552 ms |
| 30 days | 0 | 13 | 10,953 ms | 2,865 ms |

## Left undone

A lookup of unsampled keys from a small table is refused, though the source could answer it by key. That needs a read that depends
on another. `INTERSECT` and `EXCEPT` of well-filled groups are still refused by their shape.
