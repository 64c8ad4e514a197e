# Estimates from samples by site

## The problem

A 1% sample of rows shows a host of 20 pages as 0, 100 or 200 pages, at any size of the table. So the number of hosts was extrapolated, in one measured case to 582 for 75,129, and pages per host,
new hosts and `docs JOIN links` were refused. A sample by site has all the pages of some hosts. But it lacks nearly all of the largest hosts, so its totals are far off and its top lists are wrong.
Each query, and sometimes each figure, needs the right one.

## One estimator

The estimator already knew that whatever stays within one sampled key is exact. That key is now whatever the sample was drawn by, and joins, `EXISTS`, windows and set operations needed no new rule.
What remained was that bounds, supports and checks take each row for one draw.

| option | verdict |
| --- | --- |
| A second set of formulas, with a design effect in each | Not built. A dozen classes assume independent rows. |
| **Add up each site's rows first, and then aggregate across sites** | Chosen. A site is then one row of each group, so the old formulas hold. The first step runs on the shards and is kept like any grouping. An average becomes a ratio of sums. |

A percentile of the rows of several sites cannot be put together in that way. It is computed directly, with its sites as its support, and has no bounds.

## Choosing

| option | verdict |
| --- | --- |
| Try rows, and take sites after a refusal | The refusal groups the sample of rows by host, which costs more than the answer. A distinct count is not refused at all. |
| A list of the shapes that need sites | Each new nesting would be a new shape. |
| **Follow each sample up to the first aggregation across its keys, and take the one whose key was used most** | Chosen. Rows win ties. |

The data still have the last word: a form that is refused gives way to the next. So twelve hosts, of which none is sampled, are counted in rows, and so are the few hosts of each domain.
Where a form adds up amounts over sites, rows are tried first, since they find the large hosts.

The mean of all hosts' pages is the pages, from rows, over the hosts, from sites. With Pareto sizes and 120 sampled hosts its median error is 7%. The same mean from sites alone, over the hosts with two or more pages, errs by 39%.
On even sizes it is the other way round, 7% against 2%. The smaller worst case won.

## Bounds

A sample that lacks the giants looks both small and precise. Their tail is taken from the sample of rows, by running that through the query's own filters and its grouping by site. This is how often the interval held the pages
on hosts with more than one, with 50 sampled hosts (`SiteCoverageTest`, 200 or 500 trials):

| rule | Pareto 1.1 | 3 hosts have half | 15 have a third | 25 have a third |
| --- | --- | --- | --- | --- |
| the sampled sites' values alone | 93.5% | **15%** | not run | **82.5%** |
| and every site with three sampled rows | 97.5% | 95.5% | not run | not run |
| only those that exceed the largest sampled site by three standard errors | 97.0% | 97.0% | **89.4%** | not run |
| and one that only just does so counts twice | not run | not run | 98.0% | **88.8%** |
| **two standard errors, or three where the sites cannot be told apart by group** | 98.6% | 98.6% | 98.6% | 97.8% |

The second rule took noise for giants: a page with 40 links may have ten in a 10% sample. After a join, each group is given all such pages, and two questions of `bench/questions` were refused with errors of 5.1% and 6.1%.
With the last rule they are answered, and are 2.7% and 2.4% off. That rule was fitted to these cases, so [the manual's figures](../docs/internals/intervals.md#samples-by-site) are from another seed, size and rate.

## Wrong guesses

- A test assumed that its giant host was not sampled. It was, and the total came out 5.5 times too large. A sum that rests on fewer than two sites, by Kish's rule, is now refused.
- Grouping one side of a join on the shards looked like plain reuse. It [lost the rows that an outer join pads](bugs/keys-grouped-before-an-outer-join.md).
- The first rows of a histogram of sites were refused, because the test for lone groups also saw its sparse end.
- Random queries, whose forms must give the query's answer when they have all the rows, found no wrong form in 150. They found one failure, in a bound over a common table.

## Cost, and what is left

The estimator grew by about 1,400 lines, of which 730 choose and rewrite. A repeat reads no row on the shards, but the gateway plans the choice again and goes over every sampled site.
No timing was taken on quiet cores, and none at the customer's size.

- Windows over a site's rows, and most joins of pages to their links, bring the sampled rows to the gateway at each repeat.
- At a fixed rate, a total over some heavy-tailed sites is 40 to 60% off, with a notice. Taking the giants' part of the estimate itself from rows would mend that where the query's conditions can be judged there.
- Under `auto`, a figure without bounds is judged by its number of sites. A median of the gaps between a host's fetches passed that way, and was 25% off.
- All the samples of one query are read at one rate.
