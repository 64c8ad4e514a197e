-- request_rate_by_service 60 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", service AS metric, count(*)::float / {{step}} AS "req/s"
FROM api_requests
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND region IN ({{regions}})
GROUP BY 1, 2
ORDER BY 1, 2;

-- responses_by_class 50 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", (status_code / 100)::text || 'xx' AS metric, count(*) AS value
FROM api_requests
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND service = '{{service}}' AND region IN ({{regions}})
GROUP BY 1, 2
ORDER BY 1;

-- availability_stat 50 grafana
SELECT 100 - 100.0 * count(*) FILTER (WHERE status_code >= 500) / NULLIF(count(*), 0) AS "Availability"
FROM api_requests
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND region IN ({{regions}}) AND NOT is_sandbox;

-- latency_percentiles 55 grafana
SELECT
  floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time",
  percentile_cont(0.5) WITHIN GROUP (ORDER BY duration_ms) AS p50,
  percentile_cont(0.95) WITHIN GROUP (ORDER BY duration_ms) AS p95,
  percentile_cont(0.99) WITHIN GROUP (ORDER BY duration_ms) AS p99
FROM api_requests
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND service = '{{service}}' AND region IN ({{regions}})
GROUP BY 1
ORDER BY 1;

-- latency_heatmap 22 grafana
SELECT date_bin('{{step}} seconds', started_at, TIMESTAMPTZ '2000-01-01') AS "time",
  power(2, ceil(ln(greatest(duration_ms, 1)) / ln(2)))::int::text AS le, count(*) AS requests
FROM api_requests
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND service = '{{service}}'
GROUP BY 1, 2
ORDER BY 1;

-- apdex 25 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time",
  avg(CASE WHEN status_code >= 500 THEN 0 WHEN duration_ms <= {{apdex_ms}} THEN 1 WHEN duration_ms <= 4 * {{apdex_ms}} THEN 0.5 ELSE 0 END) AS apdex
FROM api_requests
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND service = '{{service}}' AND path NOT LIKE '%/export'
  AND coalesce(user_agent, '') !~* 'bot|postman'
GROUP BY 1
ORDER BY 1;

-- routes_by_time_spent 35 grafana
SELECT e.route AS "Route", count(*) AS "Requests", round(sum(r.duration_ms)::numeric / 1000, 1) AS "Total s",
  percentile_cont(0.95) WITHIN GROUP (ORDER BY r.duration_ms) AS "p95",
  avg((r.duration_ms > e.slo_ms)::int) AS "Over SLO", avg((r.status_code >= 500)::int) AS "Errors"
FROM api_requests r
JOIN endpoints e USING (endpoint_id)
WHERE r.started_at BETWEEN '{{from}}' AND '{{now}}' AND r.region IN ({{regions}})
GROUP BY e.route
ORDER BY 3 DESC, 1
LIMIT 20;

-- top_server_errors 28 grafana
SELECT regexp_replace(error_message, '\d+', 'N', 'g') AS "Error", count(*) AS "Events", count(DISTINCT account_id) AS "Accounts",
  max(started_at) AS "Last seen"
FROM api_requests
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND status_code >= 500 AND region IN ({{regions}})
GROUP BY 1
ORDER BY 2 DESC, 1
LIMIT 15;

-- error_search 14 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", region AS metric, count(*) AS matches
FROM api_requests
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND error_message ILIKE '%{{keyword}}%'
GROUP BY 1, 2
ORDER BY 1;

-- latest_slow_traces 20 grafana
SELECT started_at AS "time", trace_id, method || ' ' || path AS request, status_code, duration_ms, pod, attributes ->> 'retry_count' AS retries
FROM api_requests
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND service = '{{service}}' AND duration_ms > {{slow_ms}}
ORDER BY started_at DESC, request_id
LIMIT 100;

-- cache_hits_and_egress 24 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time",
  sum(CASE WHEN cache_status = 'HIT' THEN 1 ELSE 0 END)::float / NULLIF(count(cache_status), 0) AS "hit ratio",
  sum(response_bytes) * 8 / {{step}} AS "bit/s"
FROM api_requests
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND method = 'GET' AND region IN ({{regions}})
GROUP BY 1
ORDER BY 1;

-- error_budget_left 16 grafana
WITH buckets AS (
  SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", count(*) AS total,
    count(*) FILTER (WHERE status_code >= 500 OR duration_ms > {{slow_ms}}) AS bad
  FROM api_requests
  WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND service = '{{service}}' AND is_sandbox = false
  GROUP BY 1
)
SELECT "time", 1 - sum(bad) OVER (ORDER BY "time") / (0.05 * sum(total) OVER ()) AS "budget left",
  sum(bad) OVER recent / (0.05 * sum(total) OVER recent) AS "burn rate"
FROM buckets
WINDOW recent AS (ORDER BY "time" ROWS 5 PRECEDING)
ORDER BY 1;

-- outlier_pods 12 grafana
SELECT pod, region, count(*) AS requests, avg(duration_ms) AS mean, stddev(duration_ms) AS stddev, max(duration_ms) AS worst,
  avg(duration_ms) / avg(avg(duration_ms)) OVER (PARTITION BY region) AS "vs region",
  count(*) FILTER (WHERE attributes @> '{"cold_start": true}') AS "cold starts"
FROM api_requests
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND pod ~ '^{{service}}-.*'
GROUP BY pod, region
HAVING count(*) >= 20
ORDER BY "vs region" DESC, pod
LIMIT 10;

-- traffic_against_last_week 18 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", 'now' AS metric, count(*) AS value
FROM api_requests
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND service = '{{service}}'
GROUP BY 1
UNION ALL
SELECT floor(extract(epoch from started_at + interval '7 days')/{{step}})*{{step}}, 'a week ago', count(*)
FROM api_requests
WHERE started_at BETWEEN '{{from}}'::timestamptz - interval '7 days' AND '{{now}}'::timestamptz - interval '7 days' AND service = '{{service}}'
GROUP BY 1
ORDER BY 1;

-- rejected_addresses 12 grafana
SELECT client_ip, client_country, count(*) AS rejected, count(DISTINCT path) AS paths, string_agg(DISTINCT region, ', ' ORDER BY region) AS regions
FROM api_requests
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND status_code IN (401, 403, 429)
GROUP BY 1, 2
ORDER BY rejected DESC, client_ip
LIMIT 25;

-- usage_revenue 45 metabase
SELECT SUM("public"."api_requests"."billed_usd") AS "sum"
FROM "public"."api_requests"
WHERE ("public"."api_requests"."started_at" >= timestamp with time zone '{{from}}')
  AND ("public"."api_requests"."started_at" < timestamp with time zone '{{now}}') AND ("public"."api_requests"."is_sandbox" = FALSE);

-- active_accounts 36 metabase
SELECT DATE_TRUNC('{{grain}}', "public"."api_requests"."started_at") AS "started_at", count(distinct "public"."api_requests"."account_id") AS "count"
FROM "public"."api_requests"
WHERE ("public"."api_requests"."started_at" >= timestamp with time zone '{{from}}')
  AND ("public"."api_requests"."started_at" < timestamp with time zone '{{now}}')
  AND ("public"."api_requests"."is_sandbox" = FALSE) AND "public"."api_requests"."status_code" BETWEEN 200 AND 299
GROUP BY DATE_TRUNC('{{grain}}', "public"."api_requests"."started_at")
ORDER BY DATE_TRUNC('{{grain}}', "public"."api_requests"."started_at") ASC;

-- revenue_by_product 34 metabase
SELECT CAST("public"."api_requests"."started_at" AS date) AS "started_at", "endpoints__via__endpoint_id"."product" AS "endpoints__via__endpoint_id__product",
  SUM("public"."api_requests"."billed_usd") AS "sum"
FROM "public"."api_requests"
LEFT JOIN "public"."endpoints" AS "endpoints__via__endpoint_id" ON "public"."api_requests"."endpoint_id" = "endpoints__via__endpoint_id"."endpoint_id"
WHERE ("public"."api_requests"."started_at" >= timestamp with time zone '{{from}}')
  AND ("public"."api_requests"."started_at" < timestamp with time zone '{{now}}')
GROUP BY CAST("public"."api_requests"."started_at" AS date), "endpoints__via__endpoint_id"."product"
ORDER BY CAST("public"."api_requests"."started_at" AS date) ASC, "endpoints__via__endpoint_id"."product" ASC;

-- one_account_usage 30 metabase
SELECT "source"."day" AS "day", "source"."Outcome" AS "Outcome", COUNT(*) AS "count", AVG("source"."duration_ms") AS "avg"
FROM (
  SELECT CAST("public"."api_requests"."started_at" AS date) AS "day", "public"."api_requests"."duration_ms" AS "duration_ms",
    CASE WHEN "public"."api_requests"."status_code" = 429 THEN 'Throttled' WHEN "public"."api_requests"."status_code" >= 500 THEN 'Our error'
      WHEN "public"."api_requests"."status_code" >= 400 THEN 'Their error' ELSE 'OK' END AS "Outcome"
  FROM "public"."api_requests"
  WHERE ("public"."api_requests"."account_id" = {{account}}) AND ("public"."api_requests"."started_at" >= timestamp with time zone '{{from}}')
    AND ("public"."api_requests"."started_at" < timestamp with time zone '{{now}}')
) AS "source"
GROUP BY "source"."day", "source"."Outcome"
ORDER BY "source"."day" ASC, "source"."Outcome" ASC;

-- throttled_upsell_leads 14 metabase
SELECT "source"."Accounts__name" AS "Accounts__name", "source"."Accounts__plan" AS "Accounts__plan", "source"."count" AS "count", "source"."Throttled" AS "Throttled"
FROM (
  SELECT "Accounts"."name" AS "Accounts__name", "Accounts"."plan" AS "Accounts__plan", COUNT(*) AS "count",
    SUM(CASE WHEN "public"."api_requests"."status_code" = 429 THEN 1 ELSE 0.0 END) / COUNT(*) AS "Throttled"
  FROM "public"."api_requests"
  LEFT JOIN "public"."accounts" AS "Accounts" ON "public"."api_requests"."account_id" = "Accounts"."account_id"
  WHERE (("Accounts"."plan" <> 'enterprise') OR ("Accounts"."plan" IS NULL))
    AND ("public"."api_requests"."started_at" >= timestamp with time zone '{{from}}')
    AND ("public"."api_requests"."started_at" < timestamp with time zone '{{now}}')
  GROUP BY "Accounts"."name", "Accounts"."plan"
) AS "source"
WHERE "source"."Throttled" > 0.05
ORDER BY "source"."count" DESC, "source"."Accounts__name" ASC
LIMIT 50;

-- top_customers 34 looker
SELECT
    accounts."name" AS "accounts.name",
    accounts."account_manager" AS "accounts.account_manager",
    COALESCE(SUM(api_requests."billed_usd"), 0) AS "api_requests.total_billed",
    COUNT(*) AS "api_requests.count",
    COUNT(DISTINCT api_requests."end_user_id") AS "api_requests.end_users"
FROM public.api_requests AS api_requests
LEFT JOIN public.accounts AS accounts ON (api_requests."account_id") = (accounts."account_id")
WHERE ((api_requests."started_at") >= (TIMESTAMP '{{from}}') AND (api_requests."started_at") < (TIMESTAMP '{{now}}')) AND (accounts."plan") IN ({{plans}})
GROUP BY 1, 2
ORDER BY 3 DESC, 1
FETCH NEXT 50 ROWS ONLY;

-- sla_by_plan 24 looker
SELECT
    (DATE(api_requests."started_at" AT TIME ZONE 'America/Los_Angeles')) AS "api_requests.started_date",
    accounts."plan" AS "accounts.plan",
    COUNT(*) AS "api_requests.count",
    COUNT(CASE WHEN (api_requests."status_code" >= 500) THEN 1 ELSE NULL END) AS "api_requests.failed_count",
    COUNT(CASE WHEN (api_requests."duration_ms" > {{slow_ms}}) THEN 1 ELSE NULL END) AS "api_requests.slow_count"
FROM public.api_requests AS api_requests
LEFT JOIN public.accounts AS accounts ON (api_requests."account_id") = (accounts."account_id")
WHERE ((api_requests."started_at") >= (TIMESTAMP '{{from}}') AND (api_requests."started_at") < (TIMESTAMP '{{now}}'))
  AND (NOT COALESCE(api_requests."is_sandbox", FALSE))
GROUP BY 1, 2
ORDER BY 1 DESC, 2
FETCH NEXT 500 ROWS ONLY;

-- products_period_over_period 26 looker
SELECT
    endpoints."product" AS "endpoints.product",
    CASE WHEN api_requests."started_at" >= TIMESTAMP '{{from}}' THEN 'This period' ELSE 'Previous period' END AS "api_requests.period",
    COALESCE(SUM(api_requests."billed_usd"), 0) AS "api_requests.total_billed",
    COUNT(DISTINCT CASE WHEN (api_requests."billed_usd" > 0) THEN api_requests."account_id" ELSE NULL END) AS "api_requests.paying_accounts"
FROM public.api_requests AS api_requests
LEFT JOIN public.endpoints AS endpoints ON (api_requests."endpoint_id") = (endpoints."endpoint_id")
WHERE ((api_requests."started_at") >= (TIMESTAMP '{{previous}}') AND (api_requests."started_at") < (TIMESTAMP '{{now}}'))
GROUP BY 1, 2
ORDER BY 1, 2
FETCH NEXT 500 ROWS ONLY;

-- commitment_used_by_manager 14 looker
WITH account_usage AS (
  SELECT account_id, SUM(billed_usd) AS billed, MAX(started_at) AS last_call
  FROM public.api_requests
  WHERE ((started_at) >= (TIMESTAMP '{{from}}') AND (started_at) < (TIMESTAMP '{{now}}'))
  GROUP BY 1
)
SELECT
    accounts."account_manager" AS "accounts.account_manager",
    COUNT(*) AS "accounts.count",
    COALESCE(SUM(accounts."monthly_commit_usd"), 0) AS "accounts.total_commit",
    COALESCE(SUM(account_usage.billed), 0) AS "account_usage.total_billed",
    COUNT(CASE WHEN account_usage.last_call IS NULL OR account_usage.last_call < TIMESTAMP '{{now}}' + (-3 || ' day')::INTERVAL THEN 1 ELSE NULL END) AS "account_usage.quiet_count"
FROM public.accounts AS accounts
LEFT JOIN account_usage ON (accounts."account_id") = account_usage.account_id
WHERE (accounts."account_manager") IS NOT NULL
GROUP BY 1
ORDER BY 4 DESC, 1
FETCH NEXT 500 ROWS ONLY;

-- weekly_egress_by_size_tier 12 looker
SELECT
    (TO_CHAR(DATE_TRUNC('week', api_requests."started_at"), 'YYYY-MM-DD')) AS "api_requests.started_week",
    CASE WHEN api_requests."response_bytes" < 1024 THEN 'Below 1024'
      WHEN api_requests."response_bytes" >= 1024 AND api_requests."response_bytes" < 65536 THEN '1024 to 65535'
      WHEN api_requests."response_bytes" >= 65536 AND api_requests."response_bytes" < 1048576 THEN '65536 to 1048575'
      WHEN api_requests."response_bytes" >= 1048576 THEN '1048576 or Above' ELSE 'Undefined' END AS "api_requests.size_tier",
    COALESCE(SUM(api_requests."response_bytes" / 1073741824.0), 0) AS "api_requests.egress_gib",
    COUNT(*) AS "api_requests.count"
FROM public.api_requests AS api_requests
WHERE ((api_requests."started_at") >= (TIMESTAMP '{{from}}') AND (api_requests."started_at") < (TIMESTAMP '{{now}}')) AND (api_requests."region") IN ({{regions}})
GROUP BY (DATE_TRUNC('week', api_requests."started_at")), 2
ORDER BY 1 DESC, 2
FETCH NEXT 500 ROWS ONLY;

-- industry_by_product 20 tableau
SELECT CAST("accounts"."industry" AS TEXT) AS "industry", CAST("endpoints"."product" AS TEXT) AS "product",
  SUM("api_requests"."billed_usd") AS "sum:billed_usd:ok", SUM(1) AS "cnt:api_requests:ok"
FROM "public"."api_requests" "api_requests"
  INNER JOIN "public"."accounts" "accounts" ON ("api_requests"."account_id" = "accounts"."account_id")
  INNER JOIN "public"."endpoints" "endpoints" ON ("api_requests"."endpoint_id" = "endpoints"."endpoint_id")
WHERE (("accounts"."plan" IN ({{plans}})) AND ("api_requests"."started_at" >= (TIMESTAMP '{{from}}')) AND ("api_requests"."started_at" <= (TIMESTAMP '{{now}}')))
GROUP BY 1, 2;

-- weekday_by_hour 12 tableau
SELECT (1 + CAST(EXTRACT(DOW FROM "api_requests"."started_at") AS INTEGER)) AS "wd:started_at:ok",
  CAST(TRUNC(EXTRACT(HOUR FROM "api_requests"."started_at")) AS INTEGER) AS "hr:started_at:ok",
  COUNT(1) AS "cnt:api_requests:ok", AVG(CAST("api_requests"."response_bytes" AS DOUBLE PRECISION)) AS "avg:response_bytes:ok"
FROM "public"."api_requests" "api_requests"
WHERE (("api_requests"."region" IN ({{regions}})) AND ("api_requests"."started_at" >= (TIMESTAMP '{{from}}')) AND ("api_requests"."started_at" <= (TIMESTAMP '{{now}}')))
GROUP BY 1, 2;

-- revenue_by_services_used 9 tableau
SELECT "t0"."__measure__0" AS "Services used", COUNT(DISTINCT "api_requests"."account_id") AS "ctd:account_id:ok",
  SUM("api_requests"."billed_usd") AS "sum:billed_usd:ok"
FROM "public"."api_requests" "api_requests"
  INNER JOIN (
  SELECT "api_requests"."account_id" AS "account_id", COUNT(DISTINCT "api_requests"."service") AS "__measure__0"
  FROM "public"."api_requests" "api_requests"
  WHERE (("api_requests"."started_at" >= (TIMESTAMP '{{from}}')) AND ("api_requests"."started_at" <= (TIMESTAMP '{{now}}')))
  GROUP BY 1
) "t0" ON ("api_requests"."account_id" IS NOT DISTINCT FROM "t0"."account_id")
WHERE (("api_requests"."started_at" >= (TIMESTAMP '{{from}}')) AND ("api_requests"."started_at" <= (TIMESTAMP '{{now}}')))
GROUP BY 1;

-- revenue_by_signup_year 12 tableau
SELECT CAST(TRUNC(EXTRACT(YEAR FROM "accounts"."signed_up_on")) AS INTEGER) AS "yr:signed_up_on:ok",
  DATE_TRUNC('DAY', CAST("api_requests"."started_at" AS TIMESTAMP)) AS "tdy:started_at:ok",
  SUM("api_requests"."billed_usd") AS "sum:billed_usd:ok",
  (CASE WHEN COUNT("api_requests"."billed_usd") = 0 THEN NULL
    ELSE CAST(1000 * SUM("api_requests"."billed_usd") AS DOUBLE PRECISION) / COUNT("api_requests"."billed_usd") END) AS "usr:Calculation_5821:ok"
FROM "public"."api_requests" "api_requests"
  INNER JOIN "public"."accounts" "accounts" ON ("api_requests"."account_id" = "accounts"."account_id")
  LEFT JOIN "public"."endpoints" "endpoints" ON ("api_requests"."endpoint_id" = "endpoints"."endpoint_id")
WHERE (("endpoints"."product" = '{{product}}') AND ("api_requests"."started_at" >= (TIMESTAMP '{{from}}')) AND ("api_requests"."started_at" <= (TIMESTAMP '{{now}}')))
GROUP BY 1, 2;

-- active_end_users 32 superset
SELECT DATE_TRUNC('{{grain}}', started_at) AS started_at, COUNT(DISTINCT end_user_id) AS "COUNT_DISTINCT(end_user_id)"
FROM public.api_requests
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND is_sandbox IS false
GROUP BY DATE_TRUNC('{{grain}}', started_at)
LIMIT 10000;

-- sdk_share 32 superset
SELECT COALESCE(attributes -> 'sdk' ->> 'language', 'raw HTTP') AS "SDK", COUNT(*) AS count
FROM public.api_requests
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND api_key_id IS NOT NULL
GROUP BY COALESCE(attributes -> 'sdk' ->> 'language', 'raw HTTP')
ORDER BY count DESC
LIMIT 100;

-- sdk_version_adoption 20 superset
SELECT DATE_TRUNC('{{grain}}', started_at) AS started_at, attributes #>> '{sdk,version}' AS sdk_version, COUNT(*) AS count
FROM public.api_requests
JOIN (
  SELECT attributes #>> '{sdk,version}' AS sdk_version__, COUNT(*) AS mme_inner__
  FROM public.api_requests
  WHERE user_agent LIKE 'acme-{{language}}/%'
    AND started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  GROUP BY attributes #>> '{sdk,version}'
  ORDER BY mme_inner__ DESC, sdk_version__
  LIMIT 10
) AS series_limit ON attributes #>> '{sdk,version}' = sdk_version__
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND user_agent LIKE 'acme-{{language}}/%'
GROUP BY DATE_TRUNC('{{grain}}', started_at), attributes #>> '{sdk,version}'
ORDER BY count DESC
LIMIT 10000;

-- country_map 26 superset
SELECT client_country AS client_country, COUNT(*) AS count, AVG(duration_ms) AS "AVG(duration_ms)"
FROM public.api_requests
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND service IN ('{{service}}') AND client_country IS NOT NULL
GROUP BY client_country
ORDER BY count DESC
LIMIT 50000;

-- deprecated_callers 16 superset
SELECT account AS account, plan AS plan, COUNT(*) AS count, COUNT(DISTINCT route) AS "Routes", MAX(started_at) AS "Last call"
FROM (
  SELECT r.*, a.name AS account, a.plan, e.route, e.deprecated
  FROM api_requests r
  JOIN endpoints e ON e.endpoint_id = r.endpoint_id
  LEFT JOIN accounts a ON a.account_id = r.account_id
) AS virtual_table
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND deprecated = true AND plan IN ({{plans}})
GROUP BY account, plan
ORDER BY count DESC, account
LIMIT 100;

-- validation_errors 20 superset
SELECT error_message AS error_message, split_part(user_agent, '/', 1) AS client, COUNT(*) AS count
FROM public.api_requests
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND status_code IN (400, 403) AND service IN ('{{service}}')
GROUP BY error_message, split_part(user_agent, '/', 1)
ORDER BY count DESC
LIMIT 1000;

-- page_sizes_asked_for 9 superset
SELECT substring(path from '[?&]limit=(\d+)')::int AS "Page size", COUNT(*) AS count,
  AVG(CASE WHEN path LIKE '%cursor=%' THEN 1 ELSE 0 END) AS "Paging", AVG(response_bytes) / 1024 AS "KiB"
FROM public.api_requests
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND method = 'GET' AND (path LIKE '%limit=%')
GROUP BY substring(path from '[?&]limit=(\d+)')::int
ORDER BY count DESC
LIMIT 100;

-- release_regressions 16 hand
with releases as (
  select release, min(started_at) as first_seen, count(*) as requests,
    avg((status_code >= 500)::int) as error_rate,
    percentile_disc(0.95) within group (order by duration_ms) filter (where status_code < 400) as p95
  from api_requests
  where service = '{{service}}' and started_at >= '{{previous}}' and started_at < '{{now}}'
  group by release
)
select *, p95 / lag(p95) over (order by first_seen, release) - 1 as p95_change
from releases
order by first_seen desc;

-- feature_flag_latency 10 hand
select f.flag, count(*) as requests, count(distinct r.account_id) as accounts,
  percentile_cont(array[0.5, 0.9, 0.99]) within group (order by r.duration_ms) as latency
from api_requests r
cross join lateral jsonb_array_elements_text(r.attributes -> 'flags') as f (flag)
where r.started_at >= '{{from}}' and r.started_at < '{{now}}' and r.service = '{{service}}' and r.attributes ? 'flags'
group by 1
order by 2 desc;

-- chatty_routes 12 hand
select e.owner_team, e.route, count(*) as requests,
  round(avg((attributes -> 'db' ->> 'queries')::int), 1) as queries, sum(db_ms) / sum(duration_ms) as db_share
from api_requests r, endpoints e
where e.endpoint_id = r.endpoint_id and started_at >= '{{from}}' and started_at < '{{now}}'
  and (attributes -> 'db' ->> 'queries')::int >= {{min_queries}}
group by rollup (e.owner_team, e.route)
order by 1 nulls last, 3 desc;

-- shrinking_accounts 12 hand
with cur as (
  select account_id, count(*) as calls from api_requests
  where started_at >= '{{from}}' and started_at < '{{now}}' and not is_sandbox group by 1
), prev as (
  select account_id, count(*) as calls from api_requests
  where started_at >= '{{previous}}' and started_at < '{{from}}' and not is_sandbox group by 1
)
select a.name, a.plan, prev.calls as calls_before, coalesce(cur.calls, 0) as calls_now,
  round(100.0 * (coalesce(cur.calls, 0) - prev.calls) / prev.calls, 1) as change_pct
from prev
left join cur using (account_id)
join accounts a using (account_id)
where a.plan in ({{plans}})
order by coalesce(cur.calls, 0) - prev.calls, a.name
limit 25;

-- hottest_uncached_paths 8 hand
select service, resource, misses
from (
  select service, split_part(path, '?', 1) as resource, count(*) as misses,
    row_number() over (partition by service order by count(*) desc, split_part(path, '?', 1)) as rn
  from api_requests
  where started_at >= '{{from}}' and started_at < '{{now}}' and cache_status in ('MISS', 'EXPIRED') and region in ({{regions}})
  group by 1, 2
) ranked
where rn <= 5
order by service, rn;

-- stuck_in_sandbox 7 hand
select a.plan, count(*) as accounts
from accounts a
where a.account_id in (select account_id from api_requests where is_sandbox and started_at >= '{{from}}' and started_at < '{{now}}')
  and not exists (
    select 1 from api_requests r
    where r.account_id = a.account_id and not r.is_sandbox and r.status_code < 300 and r.started_at >= '{{from}}' and r.started_at < '{{now}}'
  )
group by 1
order by 2 desc;

-- revenue_concentration 7 hand
select decile, count(*) as accounts, sum(billed) as billed, round(100 * sum(billed) / sum(sum(billed)) over (), 2) as share_pct
from (
  select sum(billed_usd) as billed, ntile(10) over (order by sum(billed_usd) desc) as decile
  from api_requests
  where started_at >= '{{from}}' and started_at < '{{now}}' and billed_usd > 0
  group by account_id
) t
group by decile
order by decile;
