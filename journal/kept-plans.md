# Kept plans

## The problem

Once shards refresh, a light panel's cost is the gateway's: 2.8 ms, of which parsing, binding, estimating and planning were 38%. A driver's query was bound twice, planned with sides and without, and
estimated again after a survey. [Keeping plans had been rejected](gateway-cost.md), since a literal decides types, key ranges and caps, and each of those would need a guard.

## Options

| option | verdict |
| --- | --- |
| Key by the text without its literals | It also saves parsing and binding. But DDL, views, rights, the zone and `now()` each need an invalidation, and the binder folds literals. |
| Plan with two sets of times, and compare | A decision that is the same for both may differ for a third. |
| **Bind each time, key by the bound tree, and plan with parameters for the times** | Chosen. The tree has all that names and settings decide, so nothing is invalidated. The planner never sees a time, so it cannot depend on one. |

A plan without values could be worse, as when a time is part of the key. So each stage is kept only if, with one query's times put in, it equals the stage that was made with them. Such a panel keeps its
estimates and is planned again. A shape gets its plan when it comes a second time, since most never do.

Three smaller savings:

- **One binding.** A query without parameters is bound for running when it is prepared. The questions that the binder asked of the session are noted, and put again at its run.
- **Surveys.** That an expression has too many values to cap a distinct count is kept for 20 s. That it has few is not: an old cap could be below what the sample shows.
- **A rehearsal** at a gateway's start, which has [its own section](serving-many-panels.md#the-first-minute).

## One plan for all filters

At first every other literal made another shape, since the checks of estimates read numbers and words. With 300 analysts a gateway then made 1,036 plans and reused 189 in its first minute, and planning was a third of its profile.

What a row's own values are compared with is now a parameter too. Keys and columns generated from them are left out, since their values decide membership. The same test of equality guards it, and a panel that fails that gets a plan for each set of filters as before.
With the fourth value of each filter, 39 of `second-corpus`'s 40 panels and 34 of `third-corpus`'s find a plan, and each equals the one that is made anew (`PlanCacheTest`). The rest have patterns, functions of the value, or filters above a subquery. Its gain in time was not measured by itself.

## A second attempt had another plan

`JoinsTest` once counted one computation of a dimension too many. The guess was a late split of its tablet, but `split_tablet` waits. Printing the count after each query showed that on a crowded machine a third of them computed it twice.
Planning drew its variables from a counter that the query's attempts shared. So the second run of a slow answer had another plan, and missed both the kept side and the kept final step. Each plan now starts from the same variables.

## Measured

Four connections repeat four light panels with moving times, by the extended protocol, on 4 million rows at a true 1%. The whole cluster has four quiet cores. The figure is the gateway's CPU without its compiler threads, after about 20,000 panels.

It is 1.32 ms (a45d7580, once), against the aim of 1 ms: 1.0 in the sessions' threads, and 0.3 in those that carry messages. With `gateway.plan_memory=0` it is 2.56 ms. The 2.8 ms above were of other panels, and the smaller savings were not timed apart.

With kept plans alone (04ddda7e), the threads that carry messages took 0.41 ms a panel. Of the Java samples, 22% were in the two bindings, 5% in parsing, 4.5% in finding the kept plan, 12% in compiling the final step and 6% in looking for
uses of the answer's age. The last is now kept with the plan's tree. Parsing and one binding remain, at about a sixth of that profile.
