-- Model-written panels of a grocery chain: stores first, then trading, then loyalty.

-- takings_by_channel 10 grafana
SELECT floor(extract(epoch from sold_at)/{{step}})*{{step}} AS "time", channel AS metric, sum(net_amount) AS value
FROM sales WHERE sold_at BETWEEN '{{from}}' AND '{{now}}' GROUP BY 1, 2 ORDER BY 1, 2;

-- takings_stat 10 grafana
SELECT sum(net_amount) FILTER (WHERE sold_at >= '{{from}}') AS "Now", sum(net_amount) FILTER (WHERE sold_at < '{{from}}') AS "Before",
  100 * (sum(net_amount) FILTER (WHERE sold_at >= '{{from}}') / nullif(sum(net_amount) FILTER (WHERE sold_at < '{{from}}'), 0) - 1) AS "Change"
FROM sales WHERE sold_at BETWEEN '{{previous}}' AND '{{now}}' AND store_id IN (SELECT store_id FROM stores WHERE region = '{{region}}');

-- pick_times 7 grafana
SELECT date_bin('{{step}} seconds', sold_at, timestamptz '2000-01-01') AS "time",
  percentile_cont(0.5) WITHIN GROUP (ORDER BY pick_seconds) AS p50, percentile_cont(0.95) WITHIN GROUP (ORDER BY pick_seconds) AS p95
FROM sales WHERE sold_at BETWEEN '{{from}}' AND '{{now}}' AND pick_seconds IS NOT NULL GROUP BY 1 ORDER BY 1;

-- returns_filled 6 grafana
SELECT g.t AS "time", coalesce(r.n, 0) AS returns, coalesce(r.refunded, 0) AS refunded
FROM generate_series(date_trunc('hour', '{{from}}'::timestamptz), '{{now}}'::timestamptz, interval '1 hour') g(t)
LEFT JOIN (SELECT date_trunc('hour', sold_at) AS t, count(*) AS n, -sum(net_amount) AS refunded FROM sales
  WHERE quantity < 0 AND sold_at BETWEEN '{{from}}' AND '{{now}}' GROUP BY 1) r USING (t) ORDER BY 1;

-- against_last_week 6 grafana
SELECT date_trunc('hour', sold_at) AS "time", 'this week' AS metric, sum(net_amount) AS value FROM sales
WHERE sold_at BETWEEN '{{from}}' AND '{{now}}' AND channel = '{{channel}}' GROUP BY 1
UNION ALL
SELECT date_trunc('hour', sold_at + interval '7 days'), 'last week', sum(net_amount) FROM sales
WHERE sold_at + interval '7 days' BETWEEN '{{from}}' AND '{{now}}' AND channel = '{{channel}}' GROUP BY 1
ORDER BY 1, 2;

-- tills_open 5 grafana
SELECT date_trunc('{{grain}}', sold_at) AS "time", count(DISTINCT (store_id, till)) AS tills, count(DISTINCT cashier_id) AS cashiers, count(*) AS lines
FROM sales WHERE sold_at BETWEEN '{{from}}' AND '{{now}}' AND channel = 'till' GROUP BY 1 ORDER BY 1;

-- latest_overrides 4 grafana
SELECT s.sold_at AS "time", s.line_id, t.name AS store, p.name AS article, s.net_amount, p.list_price
FROM sales s JOIN stores t USING (store_id) JOIN products p USING (sku)
WHERE s.sold_at BETWEEN '{{from}}' AND '{{now}}' AND 'override' = ANY (s.flags) AND t.region = '{{region}}'
ORDER BY s.sold_at DESC, s.line_id DESC LIMIT 50;

-- local_hours 6 metabase
SELECT extract(isodow FROM "public"."sales"."sold_at" AT TIME ZONE "Stores"."time_zone") AS "weekday",
  CAST(extract(hour FROM "public"."sales"."sold_at" AT TIME ZONE "Stores"."time_zone") AS integer) AS "hour", COUNT(*) AS "count"
FROM "public"."sales" LEFT JOIN "public"."stores" AS "Stores" ON "public"."sales"."store_id" = "Stores"."store_id"
WHERE "public"."sales"."sold_at" >= timestamp with time zone '{{from}}' AND "public"."sales"."sold_at" < timestamp with time zone '{{now}}'
GROUP BY 1, 2 ORDER BY 1 ASC, 2 ASC;

-- store_league 8 metabase
SELECT "source"."name", "source"."sum", "source"."sum" / NULLIF("source"."floor_m2", 0) AS "per_m2", "source"."share"
FROM (SELECT "Stores"."name", "Stores"."floor_m2", SUM("sales"."net_amount") AS "sum",
    SUM(CASE WHEN "sales"."member_id" IS NOT NULL THEN 1 ELSE 0.0 END) / COUNT(*) AS "share"
  FROM "public"."sales" LEFT JOIN "public"."stores" AS "Stores" ON "sales"."store_id" = "Stores"."store_id"
  WHERE "sales"."sold_at" BETWEEN '{{from}}' AND '{{now}}' AND "Stores"."region" = '{{region}}' GROUP BY 1, 2) AS "source"
ORDER BY "source"."sum" DESC, 1 LIMIT 2000;

-- takings_to_budget 6 metabase
WITH daily AS (SELECT store_id, CAST(sold_at AS date) AS day, SUM(net_amount) AS takings FROM sales
  WHERE sold_at BETWEEN '{{from}}' AND '{{now}}' GROUP BY 1, 2)
SELECT t.format, d.day, SUM(d.takings) AS takings, SUM(SUM(d.takings)) OVER (PARTITION BY t.format ORDER BY d.day) AS to_date,
  (SELECT SUM(b.daily_budget) FROM stores b WHERE b.format = t.format) AS budget
FROM daily d JOIN stores t ON t.store_id = d.store_id GROUP BY 1, 2 ORDER BY 1, 2;

-- flags_raised 4 metabase
SELECT flag, channel, COUNT(*) AS "count" FROM sales CROSS JOIN LATERAL unnest(flags) AS flag
WHERE sold_at BETWEEN '{{from}}' AND '{{now}}' GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2;

-- substitutions 5 metabase
SELECT (context #>> array['app']::text[])::text AS "app", (context #>> array['slot']::text[])::bigint AS "slot", COUNT(*) AS "count",
  AVG(substituted::int) AS "rate", STDDEV_POP(pick_seconds) AS "stddev"
FROM sales WHERE sold_at BETWEEN '{{from}}' AND '{{now}}' AND (channel = 'delivery' OR channel = 'collect') GROUP BY 1, 2 ORDER BY 1, 2;

-- line_values 4 metabase
SELECT FLOOR((net_amount / 2.5)) * 2.5 AS "net_amount", COUNT(*) AS "count", SUM(COUNT(*)) OVER (ORDER BY FLOOR((net_amount / 2.5)) * 2.5) AS "running"
FROM sales WHERE store_id = {{store}} AND sold_at BETWEEN '{{from}}' AND '{{now}}' GROUP BY FLOOR((net_amount / 2.5)) * 2.5 ORDER BY 1 ASC;

-- cashier_discounts 3 metabase
SELECT s.cashier_id, COUNT(*) AS lines, SUM(s.discount) AS discounts, SUM(s.discount) / SUM(s.net_amount) AS rate, MAX(a.rate) AS store_rate
FROM sales s JOIN (SELECT store_id, SUM(discount) / SUM(net_amount) AS rate FROM sales
  WHERE sold_at BETWEEN '{{previous}}' AND '{{now}}' GROUP BY 1) a ON a.store_id = s.store_id
WHERE s.sold_at BETWEEN '{{from}}' AND '{{now}}' AND s.cashier_id IS NOT NULL AND s.store_id <= 10
GROUP BY 1 ORDER BY discounts DESC, 1 LIMIT 20;

-- top_brands_over_time 8 superset
SELECT DATE_TRUNC('{{grain}}', sold_at) AS sold_at, brand AS brand, sum(net_amount) AS "SUM(net_amount)"
FROM (SELECT s.*, p.brand, p.department FROM sales s JOIN products p ON p.sku = s.sku) AS virtual_table
JOIN (SELECT brand AS brand__, sum(net_amount) AS mme_inner__
  FROM (SELECT s.*, p.brand, p.department FROM sales s JOIN products p ON p.sku = s.sku) AS virtual_table
  WHERE department IN ('{{department}}') AND sold_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND sold_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  GROUP BY brand ORDER BY mme_inner__ DESC, brand LIMIT {{top}}) AS series_limit ON brand = brand__
WHERE department IN ('{{department}}') AND sold_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND sold_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
GROUP BY DATE_TRUNC('{{grain}}', sold_at), brand ORDER BY "SUM(net_amount)" DESC, 1, 2 LIMIT 10000;

-- margin_tree 8 superset
SELECT department, category, sum(net_amount) AS sales, sum(net_amount - cost) / sum(net_amount) AS margin, sum(quantity * list_price) AS at_list
FROM sales JOIN products USING (sku) WHERE sold_at >= '{{from}}' AND sold_at < '{{now}}'
GROUP BY ROLLUP (department, category) ORDER BY 1 NULLS FIRST, 2 NULLS FIRST;

-- best_sellers 9 superset
SELECT p.sku, p.name, sum(s.quantity) AS units, sum(s.net_amount) AS sales, count(DISTINCT s.store_id) AS stores_selling
FROM sales s JOIN products p USING (sku) WHERE s.sold_at >= '{{from}}' AND s.sold_at < '{{now}}' AND p.department = '{{department}}'
GROUP BY p.sku, p.name ORDER BY sales DESC, p.sku LIMIT 100;

-- promotions 6 superset
SELECT split_part(promo_code, '-', 1) AS mechanic, promo_code, count(*) AS lines, sum(discount) AS given_away,
  sum(discount) / sum(sum(discount)) OVER (PARTITION BY split_part(promo_code, '-', 1)) AS share_of_mechanic
FROM sales WHERE promo_code IS NOT NULL AND promo_code NOT ILIKE 'clear%' AND sold_at >= '{{from}}' AND sold_at < '{{now}}'
GROUP BY 1, 2 ORDER BY given_away DESC, 2 LIMIT 50;

-- price_boxes 4 superset
SELECT category, percentile_cont(ARRAY[0.25, 0.5, 0.75]) WITHIN GROUP (ORDER BY net_amount / quantity) AS quartiles, count(*) AS lines
FROM sales JOIN products USING (sku) WHERE department = '{{department}}' AND quantity > 0 AND sold_at >= '{{from}}' AND sold_at < '{{now}}'
GROUP BY category ORDER BY category;

-- region_by_department 7 tableau
SELECT "stores"."region" AS "region", "products"."department" AS "department", CAST(TRUNC(EXTRACT(MONTH FROM "sales"."sold_at")) AS INTEGER) AS "mn:sold_at:ok",
  SUM("sales"."net_amount") AS "sum:net_amount:ok", SUM((CASE WHEN "products"."own_label" THEN "sales"."net_amount" ELSE NULL END)) AS "sum:Own label:ok"
FROM "public"."sales" "sales" INNER JOIN "public"."stores" "stores" ON ("sales"."store_id" = "stores"."store_id")
  INNER JOIN "public"."products" "products" ON ("sales"."sku" = "products"."sku")
WHERE (("sales"."sold_at" >= (TIMESTAMP '{{from}}')) AND ("sales"."sold_at" <= (TIMESTAMP '{{now}}'))) GROUP BY 1, 2, 3 ORDER BY 1, 2, 3;

-- share_of_store 5 tableau
SELECT "t0"."store_id", "t0"."channel", "t0"."m" / "t1"."m" AS "usr:Share:ok"
FROM (SELECT "store_id", "channel", SUM("net_amount") AS "m" FROM "sales" WHERE "sold_at" >= (TIMESTAMP '{{from}}') AND "sold_at" <= (TIMESTAMP '{{now}}') GROUP BY 1, 2) "t0"
INNER JOIN (SELECT "store_id", SUM("net_amount") AS "m" FROM "sales" WHERE "sold_at" >= (TIMESTAMP '{{from}}') AND "sold_at" <= (TIMESTAMP '{{now}}') GROUP BY 1) "t1"
  ON ("t0"."store_id" IS NOT DISTINCT FROM "t1"."store_id") ORDER BY 1, 2;

-- above_category_mean 3 tableau
SELECT "p"."category", (CASE WHEN "s"."net_amount" > 2 * "t0"."mean" THEN 'Premium' WHEN "s"."net_amount" < 0.5 * "t0"."mean" THEN 'Value' ELSE 'Core' END) AS "Tier",
  SUM("s"."net_amount") AS "sum:net_amount:ok"
FROM "sales" "s" INNER JOIN "products" "p" ON ("s"."sku" = "p"."sku")
INNER JOIN (SELECT "p"."category", AVG(CAST("s"."net_amount" AS DOUBLE PRECISION)) AS "mean" FROM "sales" "s" INNER JOIN "products" "p" ON ("s"."sku" = "p"."sku") GROUP BY 1) "t0"
  ON ("p"."category" IS NOT DISTINCT FROM "t0"."category")
WHERE "p"."department" = '{{department}}' AND "s"."sold_at" >= (TIMESTAMP '{{from}}') AND "s"."sold_at" <= (TIMESTAMP '{{now}}') GROUP BY 1, 2 ORDER BY 1, 2;

-- top_with_others 5 tableau
SELECT COALESCE("t0"."category", 'Others') AS "Category", SUM("s"."net_amount") AS "sum:net_amount:ok", COUNT(DISTINCT "s"."sku") AS "ctd:sku:ok"
FROM "sales" "s" INNER JOIN "products" "p" ON ("s"."sku" = "p"."sku")
LEFT JOIN (SELECT "p"."category", SUM("s"."net_amount") AS "x" FROM "sales" "s" INNER JOIN "products" "p" ON ("s"."sku" = "p"."sku")
  WHERE "s"."sold_at" >= (TIMESTAMP '{{from}}') AND "s"."sold_at" <= (TIMESTAMP '{{now}}') GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 ASC LIMIT {{top}}) "t0" ON ("p"."category" = "t0"."category")
WHERE "s"."sold_at" >= (TIMESTAMP '{{from}}') AND "s"."sold_at" <= (TIMESTAMP '{{now}}') GROUP BY 1 ORDER BY 2 DESC, 1;

-- pareto_of_articles 4 hand_trading
with by_sku as (select sku, sum(net_amount) as sales from sales where sold_at between '{{from}}' and '{{now}}' group by sku),
running as (select *, sum(sales) over (order by sales desc, sku) / sum(sales) over () as share from by_sku)
select r.sku, p.name, r.sales, round(100 * r.share, 2) as running_percent, case when share <= 0.05 then 'A' when share <= 0.1 then 'B' else 'C' end as class
from running r join products p using (sku) order by r.sales desc, r.sku limit 200;

-- top_three_in_category 5 hand_trading
select * from (
  select p.category, p.name, sum(s.net_amount) as sales, rank() over (partition by p.category order by sum(s.net_amount) desc) as place
  from sales s join products p using (sku) where s.sold_at between '{{from}}' and '{{now}}' and p.department = '{{department}}' group by p.category, p.sku, p.name) t
where place <= 3 order by category, place, name;

-- price_volume_mix 4 hand_trading
with cur as (select p.brand, sum(quantity) q, sum(net_amount) v from sales join products p using (sku) where sold_at >= '{{from}}' and sold_at < '{{now}}' group by 1),
pre as (select p.brand, sum(quantity) q, sum(net_amount) v from sales join products p using (sku) where sold_at >= '{{previous}}' and sold_at < '{{from}}' group by 1)
select brand, cur.v as this_period, pre.v as last_period, (cur.q - pre.q) * pre.v / nullif(pre.q, 0) as volume_effect,
  (cur.v / nullif(cur.q, 0) - pre.v / nullif(pre.q, 0)) * cur.q as price_effect
from cur full join pre using (brand) order by cur.v desc nulls last, brand limit 30;

-- like_for_like 5 hand_trading
select day, sales, avg(sales) over (order by day rows between 6 preceding and current row) as week_mean, sales / lag(sales, 7) over (order by day) - 1 as growth
from (select (s.sold_at at time zone 'Europe/London')::date as day, sum(s.net_amount) as sales from sales s
  where s.sold_at between '{{previous}}' and '{{now}}'
    and exists (select 1 from stores t where t.store_id = s.store_id and t.opened_on < '{{from}}'::date - interval '1 year' and t.region = '{{region}}')
  group by 1) d order by day;

-- discount_response 3 hand_trading
select p.department, regr_slope(s.quantity, s.discount / nullif(s.net_amount + s.discount, 0)) as slope, corr(s.quantity, s.discount) as r,
  mode() within group (order by s.tender) as usual_tender
from sales s join products p using (sku) where s.sold_at between '{{from}}' and '{{now}}' and s.quantity > 0 and s.channel = '{{channel}}' group by 1 order by 1;

-- active_members 9 looker
SELECT (TO_CHAR(DATE_TRUNC('week', sales."sold_at"), 'YYYY-MM-DD')) AS "sales.sold_week", COUNT(DISTINCT sales."member_id") AS "sales.members",
  COALESCE(SUM(sales."net_amount"), 0) AS "sales.total"
FROM public.sales AS sales WHERE ((sales."sold_at") >= (TIMESTAMP '{{from}}') AND (sales."sold_at") < (TIMESTAMP '{{now}}'))
GROUP BY (DATE_TRUNC('week', sales."sold_at")) ORDER BY 1 DESC FETCH NEXT 500 ROWS ONLY;

-- baskets 8 looker
SELECT stores."format" AS "stores.format", sales."channel" AS "sales.channel", COUNT(DISTINCT sales."receipt_no") AS "sales.receipts",
  SUM(sales."net_amount") / NULLIF(COUNT(DISTINCT sales."receipt_no"), 0) AS "sales.mean_basket"
FROM public.sales AS sales LEFT JOIN public.stores AS stores ON (sales."store_id") = (stores."store_id")
WHERE ((sales."sold_at") >= (TIMESTAMP '{{from}}') AND (sales."sold_at") < (TIMESTAMP '{{now}}')) AND (stores."region") = '{{region}}'
GROUP BY 1, 2 ORDER BY 1, 2 FETCH NEXT 500 ROWS ONLY;

-- cohort_pivot 6 looker
SELECT * FROM (
SELECT *, DENSE_RANK() OVER (ORDER BY z___min_rank) AS z___pivot_row_rank, RANK() OVER (PARTITION BY z__pivot_col_rank ORDER BY z___min_rank) AS z__pivot_col_ordering FROM (
SELECT *, MIN(z___rank) OVER (PARTITION BY "sales.joined_month") AS z___min_rank FROM (
SELECT *, RANK() OVER (ORDER BY "sales.joined_month" DESC, z__pivot_col_rank) AS z___rank FROM (
SELECT *, DENSE_RANK() OVER (ORDER BY "sales.sold_week" NULLS LAST) AS z__pivot_col_rank FROM (
SELECT (TO_CHAR(DATE_TRUNC('month', sales."member_since"), 'YYYY-MM')) AS "sales.joined_month", (TO_CHAR(DATE_TRUNC('week', sales."sold_at"), 'YYYY-MM-DD')) AS "sales.sold_week",
  COALESCE(SUM(sales."net_amount"), 0) AS "sales.total"
FROM public.sales AS sales WHERE ((sales."sold_at") >= (TIMESTAMP '{{from}}') AND (sales."sold_at") < (TIMESTAMP '{{now}}')) AND (sales."member_id") IS NOT NULL
GROUP BY 1, 2) ww) bb WHERE z__pivot_col_rank <= 16384) aa) xx) zz
WHERE (z__pivot_col_rank <= 50) AND (z___pivot_row_rank <= 500 OR z__pivot_col_ordering = 1) ORDER BY z___pivot_row_rank, z__pivot_col_rank;

-- tenure_tiers 7 looker
SELECT CASE WHEN sales."member_since" IS NULL THEN 'No card' WHEN (DATE(sales."sold_at") - sales."member_since") < 365 THEN 'Below 1 year'
    WHEN (DATE(sales."sold_at") - sales."member_since") < 730 THEN '1 to 2 years' ELSE '2 years or more' END AS "sales.tenure_tier",
  COUNT(*) AS "sales.count", AVG(sales."net_amount") AS "sales.mean", PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY sales."net_amount") AS "sales.median"
FROM public.sales AS sales WHERE ((sales."sold_at") >= (TIMESTAMP '{{from}}') AND (sales."sold_at") < (TIMESTAMP '{{now}}')) AND (sales."channel") = '{{channel}}'
GROUP BY 1 ORDER BY 1 FETCH NEXT 500 ROWS ONLY;

-- top_members 5 looker
SELECT sales."member_id" AS "sales.member_id", COALESCE(SUM(sales."net_amount"), 0) AS "sales.total", COUNT(*) AS "sales.count", MAX(sales."sold_at") AS "sales.last_seen"
FROM public.sales AS sales WHERE ((sales."sold_at") >= (TIMESTAMP '{{from}}') AND (sales."sold_at") < (TIMESTAMP '{{now}}')) AND (sales."member_id") IS NOT NULL
GROUP BY 1 ORDER BY 2 DESC, 1 FETCH NEXT 25 ROWS ONLY;

-- card_kpis 9 powerbi
select sum("_"."net_amount") as "a0", count(1) as "a1", count(distinct("_"."member_id")) + max(case when "_"."member_id" is null then 1 else 0 end) as "a2"
from (select "net_amount", "member_id" from "public"."sales" "$Table"
  where "sold_at" >= timestamp '{{from}}' and "sold_at" < timestamp '{{now}}' and "channel" = '{{channel}}') "_";

-- tender_matrix 7 powerbi
select "rows"."region" as "region", "rows"."tender" as "tender", sum("rows"."net_amount") as "a0", sum(cast("rows"."discount" as decimal)) as "a1"
from (select "$Outer"."tender", "$Outer"."net_amount", "$Outer"."discount", "$Inner"."region"
  from (select * from "public"."sales" "_" where "_"."sold_at" >= timestamp '{{from}}' and "_"."sold_at" < timestamp '{{now}}') "$Outer"
  left outer join "public"."stores" "$Inner" on ("$Outer"."store_id" = "$Inner"."store_id" or "$Outer"."store_id" is null and "$Inner"."store_id" is null)) "rows"
group by "region", "tender" order by 1, 2 limit 1000001;

-- how_found 5 powerbi
select "_"."found_by", "_"."own_label", "_"."a0" from (
  select "s"."context" ->> 'found_by' as "found_by", "p"."own_label", sum("s"."net_amount") as "a0"
  from "public"."sales" "s" inner join "public"."products" "p" on ("s"."sku" = "p"."sku")
  where "s"."context" @> '{"app": "ios"}' and "s"."sold_at" >= timestamp '{{from}}' and "s"."sold_at" < timestamp '{{now}}' group by 1, 2) "_"
where not "_"."a0" is null order by 1, 2 limit 1000001;

-- members_last_28_days 3 hand_loyalty
select w::date as week, count(distinct s.member_id) as active_members
from generate_series(date_trunc('week', timestamptz '{{from}}'), timestamptz '{{now}}', interval '1 week') w
join sales s on s.sold_at > w - interval '28 days' and s.sold_at <= w
where s.channel = '{{channel}}' group by 1 order by 1;

-- department_reach 4 hand_loyalty
select p.department, count(distinct s.member_id) as members,
  count(distinct s.member_id)::numeric / (select count(distinct member_id) from sales where sold_at between '{{from}}' and '{{now}}') as reach
from sales s join products p using (sku) where s.sold_at between '{{from}}' and '{{now}}' group by 1 order by 1;

-- what_the_best_members_buy 3 hand_loyalty
with best as (select member_id from sales where member_id is not null and sold_at between '{{from}}' and '{{now}}' group by 1 order by sum(net_amount) desc, 1 limit 100)
select p.department, sum(s.net_amount) filter (where s.member_id in (select member_id from best)) as best_members, sum(s.net_amount) as everyone
from sales s join products p using (sku) where s.sold_at between '{{from}}' and '{{now}}' group by 1 order by 1;

-- dear_lines 3 hand_loyalty
select channel, member_id is not null as with_card, count(*) as lines, sum(net_amount) as sales, string_agg(distinct tender, ', ' order by tender) as tenders
from sales where sold_at between '{{from}}' and '{{now}}'
  and net_amount > (select percentile_disc(0.99) within group (order by net_amount) from sales where sold_at between '{{from}}' and '{{now}}')
group by grouping sets ((1, 2), (1), ()) order by 1, 2;
