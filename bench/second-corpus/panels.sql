-- volume_by_status 8 grafana
SELECT floor(extract(epoch from created_at)/{{step}})*{{step}} AS "time", status AS metric, count(*) AS value FROM payments WHERE created_at BETWEEN '{{from}}' AND '{{now}}' AND NOT is_test GROUP BY 1, 2 ORDER BY 1, 2;

-- approval_rate 8 grafana
SELECT date_bin('{{step}} seconds', created_at, TIMESTAMPTZ '2000-01-01') AS "time", 100.0 * count(*) FILTER (WHERE status = 'succeeded') / count(*) AS approved FROM payments WHERE created_at BETWEEN '{{from}}' AND '{{now}}' AND method IN ('{{method}}') GROUP BY 1 ORDER BY 1;

-- auth_latency 6 grafana
SELECT date_trunc('{{grain}}', created_at) AS "time", percentile_cont(0.5) WITHIN GROUP (ORDER BY auth_ms) AS p50, percentile_cont(0.99) WITHIN GROUP (ORDER BY auth_ms) AS p99, max(auth_ms) AS worst FROM payments WHERE created_at BETWEEN '{{from}}' AND '{{now}}' GROUP BY 1 ORDER BY 1;

-- decline_reasons 5 grafana
SELECT coalesce(decline_code, 'unknown') AS reason, count(*) AS declines, sum(amount) AS lost FROM payments WHERE status = 'failed' AND created_at BETWEEN '{{from}}' AND '{{now}}' AND country = '{{country}}' GROUP BY 1 ORDER BY 2 DESC, 1;

-- posting_lag 5 grafana
SELECT to_timestamp(floor(extract(epoch from posted_at)/{{step}})*{{step}}) AS "time", avg(lag_seconds) AS mean, stddev(lag_seconds) AS deviation FROM ledger WHERE posted_at >= '{{from}}' AND posted_at < '{{now}}' GROUP BY 1 ORDER BY 1;

-- unreconciled 5 grafana
SELECT count(*) AS entries, sum(abs(amount_minor)) / 100.0 AS exposure, min(posted_at) AS oldest FROM ledger WHERE reconciled IS NOT TRUE AND posted_at <= '{{now}}';

-- latest_failures 4 grafana
SELECT created_at AS "time", id, merchant_id, amount, currency, decline_code, encode(card_fingerprint, 'hex') AS card FROM payments WHERE status = 'failed' AND created_at BETWEEN '{{from}}' AND '{{now}}' ORDER BY created_at DESC, id LIMIT 50;

-- filled_payouts 3 grafana
SELECT g.t AS "time", coalesce(p.n, 0) AS payouts FROM generate_series(date_trunc('hour', '{{from}}'::timestamptz), '{{now}}'::timestamptz, interval '1 hour') AS g(t) LEFT JOIN (SELECT date_trunc('hour', posted_at) AS t, count(*) AS n FROM ledger WHERE kind = 'payout' AND posted_at BETWEEN '{{from}}' AND '{{now}}' GROUP BY 1) p USING (t) ORDER BY 1;

-- lag_heatmap 3 grafana
SELECT date_trunc('{{grain}}', posted_at) AS "time", power(2, ceil(ln(lag_seconds + 1.01) / ln(2::float8))) AS le, count(*) FROM ledger WHERE posted_at BETWEEN '{{from}}' AND '{{now}}' AND lag_seconds IS NOT NULL GROUP BY 1, 2 ORDER BY 1, 2;

-- country_variable 4 grafana
SELECT DISTINCT country FROM payments WHERE currency = '{{currency}}' ORDER BY 1;

-- gross_volume 8 metabase
SELECT CAST("public"."payments"."created_at" AS date) AS "created_at", SUM("public"."payments"."amount" * COALESCE("public"."payments"."fx_rate", 1)) AS "sum" FROM "public"."payments" WHERE ("public"."payments"."status" = 'succeeded') AND ("public"."payments"."is_test" = FALSE) AND ("public"."payments"."created_at" >= timestamp with time zone '{{from}}') GROUP BY CAST("public"."payments"."created_at" AS date) ORDER BY CAST("public"."payments"."created_at" AS date) ASC;

-- amount_bins 5 metabase
SELECT FLOOR(("public"."payments"."amount" / 125.0)) * 125.0 AS "amount", COUNT(*) AS "count" FROM "public"."payments" WHERE "public"."payments"."currency" = '{{currency}}' AND "public"."payments"."amount" < 2000 GROUP BY FLOOR(("public"."payments"."amount" / 125.0)) * 125.0 ORDER BY FLOOR(("public"."payments"."amount" / 125.0)) * 125.0 ASC;

-- weekly_customers 6 metabase
SELECT (DATE_TRUNC('week', ("public"."payments"."created_at" + INTERVAL '1 day')) + INTERVAL '-1 day') AS "created_at", count(distinct "public"."payments"."customer_id") AS "count" FROM "public"."payments" WHERE "public"."payments"."created_at" >= timestamp with time zone '{{from}}' GROUP BY 1 ORDER BY 1 ASC;

-- industry_tickets 6 metabase
SELECT "Merchants"."industry" AS "Merchants__industry", AVG("public"."payments"."amount") AS "avg", CAST(SUM(CASE WHEN "public"."payments"."status" = 'refunded' THEN 1 ELSE 0.0 END) AS float) / NULLIF(COUNT(*), 0) AS "refund share" FROM "public"."payments" LEFT JOIN "public"."merchants" AS "Merchants" ON "public"."payments"."merchant_id" = "Merchants"."merchant_id" WHERE "public"."payments"."created_at" >= timestamp with time zone '{{from}}' GROUP BY "Merchants"."industry" ORDER BY "Merchants"."industry" ASC;

-- channel_mix 4 metabase
SELECT "source"."channel" AS "channel", COUNT(*) AS "count", AVG("source"."items") AS "avg" FROM (SELECT ("public"."payments"."metadata"::json #>> array['channel']::text[])::text AS "channel", ("public"."payments"."metadata"::json ->> 'items')::integer AS "items", "public"."payments"."country" AS "country" FROM "public"."payments") AS "source" WHERE "source"."country" = '{{country}}' GROUP BY "source"."channel" ORDER BY "source"."channel" ASC;

-- shopping_hours 4 superset
SELECT EXTRACT(isodow FROM local_time) AS weekday, EXTRACT(hour FROM local_time) AS hour, COUNT(*) AS count FROM public.payments WHERE local_time >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND local_time < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY 1, 2 ORDER BY count DESC, 1, 2 LIMIT 10000;

-- top_merchant_series 5 superset
SELECT DATE_TRUNC('{{grain}}', created_at) AS __timestamp, merchant_id, sum(amount) AS "SUM(amount)" FROM public.payments JOIN (SELECT merchant_id AS merchant_id__, sum(amount) AS mme_inner__ FROM public.payments WHERE created_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY merchant_id ORDER BY mme_inner__ DESC, 1 LIMIT 5) AS series_limit ON merchant_id = merchant_id__ WHERE created_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 10000;

-- email_domains 3 superset
SELECT lower(split_part(email, '@', 2)) AS domain, COUNT(*) AS count, COUNT(DISTINCT merchant_id) AS merchants FROM public.payments WHERE email IS NOT NULL AND amount > {{amount}} GROUP BY lower(split_part(email, '@', 2)) ORDER BY count DESC, 1 LIMIT 100;

-- three_ds_effect 4 superset
SELECT three_ds, installments, COUNT(*) AS count, AVG((status = 'succeeded')::int) AS conversion, AVG(risk_score) AS risk FROM public.payments WHERE created_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND (country NOT IN ('NG') OR country IS NULL) GROUP BY three_ds, installments ORDER BY 1 NULLS FIRST, 2 DESC;

-- crypto_volume 3 superset
SELECT DATE_TRUNC('month', settled_on) AS month, sum(token_amount) AS tokens, avg(token_amount) AS mean, max(token_amount) AS largest FROM public.payments WHERE method = 'crypto' GROUP BY 1 ORDER BY 1;

-- trial_balance 7 powerbi
select "rows"."account" as "account", sum("rows"."debit") as "a0", sum("rows"."credit") as "a1" from (select "_"."account", case when "_"."amount_usd" > 0 then "_"."amount_usd" else 0 end as "debit", case when "_"."amount_usd" < 0 then -"_"."amount_usd" else 0 end as "credit" from "public"."ledger" "_" where "_"."value_date" >= cast(timestamp '{{from}}' as date)) "rows" group by "account" order by "account" limit 1000001;

-- effective_fee 5 powerbi
select "_"."currency", "_"."a0" / nullif("_"."a1", 0) as "rate" from (select "currency", sum(cast("fee" as decimal)) as "a0", sum(cast("amount" as decimal)) as "a1" from "public"."payments" where "settled_on" is not null and "created_at" >= timestamp '{{from}}' group by "currency") "_" where not "_"."a0" is null order by 1 limit 1000001;

-- account_rollup 4 powerbi
select split_part("account", ':', 1) as "class", "kind", sum("amount_minor") as "a0", count("payment_id") as "a1" from "public"."ledger" where "posted_at" >= timestamp '{{from}}' and "posted_at" < timestamp '{{now}}' group by rollup (split_part("account", ':', 1), "kind") order by 1, 2;

-- settlement_delay 4 powerbi
select "settled_on" - cast("created_at" as date) as "days", count(1) as "a0", sum("amount" - "fee") as "a1" from "public"."payments" where "settled_on" >= cast(timestamp '{{from}}' as date) and "method" = '{{method}}' group by 1 order by 1;

-- running_cash 5 powerbi
select "value_date", sum("amount_usd") as "net", sum(sum("amount_usd")) over (order by "value_date") as "balance" from "public"."ledger" where "account" like 'assets:cash:%' group by "value_date" order by "value_date";

-- monthly_revenue 6 looker
SELECT (TO_CHAR(DATE_TRUNC('month', payments."created_at" AT TIME ZONE 'America/New_York'), 'YYYY-MM')) AS "payments.created_month", merchants."tier" AS "merchants.tier", COALESCE(SUM(payments."amount" * merchants."take_rate"), 0) AS "payments.revenue" FROM public.payments AS payments LEFT JOIN public.merchants AS merchants ON payments."merchant_id" = merchants."merchant_id" WHERE (payments."status") = 'succeeded' AND (NOT COALESCE(payments."is_test", FALSE)) GROUP BY 1, 2 ORDER BY 1 DESC, 2 FETCH NEXT 500 ROWS ONLY;

-- merchant_leaders 6 looker
SELECT merchants."name" AS "merchants.name", COUNT(*) AS "ledger.count", COALESCE(SUM(CASE WHEN ledger."kind" = 'fee' THEN ledger."amount_usd" ELSE NULL END), 0) AS "ledger.fees" FROM public.ledger AS ledger INNER JOIN public.merchants AS merchants ON ledger."merchant_id" = merchants."merchant_id" WHERE ledger."posted_at" >= TIMESTAMP '{{from}}' AND merchants."tier" = '{{tier}}' AND merchants."active" GROUP BY 1 ORDER BY 3 DESC, 1 FETCH NEXT 25 ROWS ONLY;

-- payment_count_by_key 4 looker
SELECT payments."method" AS "payments.method", COUNT(DISTINCT payments."id") AS "payments.count", COUNT(DISTINCT CASE WHEN payments."status" = 'disputed' THEN payments."id" ELSE NULL END) AS "payments.disputes" FROM public.payments AS payments WHERE payments."created_at" >= TIMESTAMP '{{from}}' GROUP BY 1 ORDER BY 2 DESC, 1 FETCH NEXT 500 ROWS ONLY;

-- period_over_period 6 looker
SELECT CASE WHEN payments."created_at" >= TIMESTAMP '{{from}}' THEN 'This period' ELSE 'Last period' END AS "period", COALESCE(SUM(payments."amount"), 0) AS "volume", ROUND(AVG(payments."fee" / NULLIF(payments."amount", 0)), 6) AS "mean_fee_rate" FROM public.payments AS payments WHERE payments."created_at" >= TIMESTAMP '{{previous}}' AND payments."created_at" < TIMESTAMP '{{now}}' AND payments."currency" = '{{currency}}' GROUP BY 1 ORDER BY 1;

-- onboarding_cohorts 3 looker
SELECT EXTRACT(YEAR FROM merchants."onboarded_on")::integer AS "year", (TO_CHAR(ledger."value_date", 'YYYY-"Q"Q')) AS "quarter", COUNT(DISTINCT ledger."merchant_id") AS "merchants", SUM(ledger."amount_minor") / 100 AS "net" FROM public.ledger AS ledger JOIN public.merchants AS merchants ON ledger."merchant_id" = merchants."merchant_id" GROUP BY 1, 2 ORDER BY 1, 2;

-- shared_cards 5 hand
select card_fingerprint, count(distinct customer_id) as customers, count(*) as attempts, bool_or(status = 'disputed') as disputed from payments where created_at > '{{from}}' and card_fingerprint is not null group by 1 having count(*) >= 3 order by 2 desc, 3 desc, 1 limit 20;

-- risk_deciles 6 hand
select width_bucket(risk_score, 0, 1, 10) as decile, count(*) as n, round(100.0 * sum(case when status = 'disputed' then 1 else 0 end) / count(*), 2) as dispute_pct, corr(risk_score, amount::float8) as correlation from payments where created_at > '{{from}}' group by 1 order by 1;

-- review_queue 6 hand
select p.id, m.name, p.amount, p.risk_score, p.local_time, p.three_ds from payments p join merchants m using (merchant_id) where p.risk_score > {{risk}} and p.status = 'pending' and p.amount >= {{amount}} order by p.risk_score desc, p.id limit 30;

-- repeat_buyers 4 hand
with per_customer as (select customer_id, count(*) as orders, sum(amount) as spend from payments where status = 'succeeded' and customer_id is not null and created_at > '{{from}}' group by 1) select least(orders, 10) as orders, count(*) as customers, round(avg(spend), 2) as spend from per_customer group by 1 order by 1;

-- largest_by_country 3 hand
select country, id, amount, rank from (select country, id, amount, row_number() over (partition by country order by amount desc, id) as rank from payments where created_at > '{{from}}' and method = '{{method}}') ranked where rank <= 3 order by country, rank;

-- outliers 3 hand
select currency, count(*) as outliers from payments where created_at > '{{from}}' and amount > (select avg(amount) + 3 * stddev(amount) from payments where created_at > '{{from}}') group by 1 order by 1;

-- manual_corrections 3 hand
select substring(memo from '#([0-9]+)')::int / 500 as ticket_block, count(*) as n, sum(amount_usd) as usd from ledger where memo ilike '%correction%' and posted_at > '{{from}}' group by 1 order by 1;

-- merchant_trend 5 hand
with daily as (select (created_at at time zone 'Europe/Berlin')::date as day, sum(amount) as volume, percentile_disc(0.5) within group (order by amount) as median from payments where merchant_id = {{merchant}} and created_at > '{{from}}' group by 1) select day, volume, median, round(avg(volume) over (order by day rows 6 preceding), 2) as weekly, round(volume / nullif(lag(volume) over (order by day), 0) - 1, 4) as growth from daily order by day;

-- inactive_merchants 3 hand
select 'payments' as source, count(*) as n, max(created_at) as latest from payments where merchant_id in (select merchant_id from merchants where not active) and created_at > '{{from}}' union all select 'ledger', count(*), max(posted_at) from ledger l where exists (select 1 from merchants m where m.merchant_id = l.merchant_id and not m.active) and posted_at > '{{from}}' order by 1;

-- latest_entry_by_account 3 hand
select distinct on (account) account, entry_id, payment_id, amount_usd, posted_at from ledger where merchant_id = {{merchant}} and posted_at <= '{{now}}' order by account, posted_at desc, entry_id desc;
