-- drop_rate_by_radio 10 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", radio AS metric,
  100.0 * sum(CASE WHEN release_cause IN (38, 41, 47, 102) THEN 1 ELSE 0 END) / count(*) AS "drop rate"
FROM usage_records
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND service = 'voice' AND duration_s > 0 AND radio IN ({{radios}})
GROUP BY 1, 2 ORDER BY 1, 2;

-- traffic_gbit 10 grafana
SELECT floor(extract(epoch from u.started_at)/{{step}})*{{step}} AS "time",
  sum(u.bytes_down) * 8 / {{step}} / 1e9 AS "downlink", -sum(u.bytes_up) * 8 / {{step}} / 1e9 AS "uplink"
FROM usage_records u JOIN cells c ON c.cell_id = u.cell_id
WHERE u.started_at BETWEEN '{{from}}' AND '{{now}}' AND c.region = '{{region}}' AND u.service = 'data'
GROUP BY 1 ORDER BY 1;

-- setup_percentiles 8 grafana
SELECT date_bin('{{step}} seconds', started_at, timestamptz '2000-01-01') AS "time",
  percentile_cont(0.5) WITHIN GROUP (ORDER BY setup_ms) AS "p50",
  percentile_cont(0.95) WITHIN GROUP (ORDER BY setup_ms) AS "p95",
  percentile_cont(0.99) WITHIN GROUP (ORDER BY setup_ms) AS "p99"
FROM usage_records
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND service = 'voice' AND direction = 'out' AND radio IN ({{radios}})
GROUP BY 1 ORDER BY 1;

-- setup_success_stat 9 grafana
SELECT count(*) FILTER (WHERE release_cause <> 34 AND setup_ms < {{slow_ms}})::float / NULLIF(count(*), 0) AS "set up in time"
FROM usage_records
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND service = 'voice'
  AND cell_id IN (SELECT cell_id FROM cells WHERE vendor = '{{vendor}}');

-- signal_heatmap 6 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", (floor(rsrp_dbm / 5.0) * 5)::text AS metric, count(*) AS value
FROM usage_records
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND rsrp_dbm IS NOT NULL AND radio IN ({{radios}})
GROUP BY 1, 2 ORDER BY 1, 2;

-- attached_subscribers 7 grafana
SELECT date_trunc('hour', started_at) AS "time", count(DISTINCT subscriber_id) AS "subscribers", count(DISTINCT cell_id) AS "cells with traffic"
FROM usage_records
WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND radio IN ({{radios}})
GROUP BY 1 ORDER BY 1;

-- failures_gap_filled 6 grafana
WITH slots AS (
  SELECT generate_series(date_bin('{{step}} seconds', '{{from}}'::timestamptz, '2000-01-01'), '{{now}}'::timestamptz, '{{step}} seconds') AS slot
), failures AS (
  SELECT date_bin('{{step}} seconds', started_at, '2000-01-01') AS slot, count(*) AS n
  FROM usage_records
  WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND release_cause NOT IN (16, 17, 19, 21, 31)
  GROUP BY 1
)
SELECT s.slot AS "time", coalesce(f.n, 0) AS "failures",
  avg(coalesce(f.n, 0)) OVER (ORDER BY s.slot ROWS BETWEEN 5 PRECEDING AND CURRENT ROW) AS "moving average"
FROM slots s LEFT JOIN failures f USING (slot) ORDER BY 1;

-- coverage_map 5 grafana
SELECT round(c.latitude::numeric, 1) AS latitude, round(c.longitude::numeric, 1) AS longitude, count(*) AS records,
  avg(u.rsrp_dbm) AS rsrp, avg((u.rsrp_dbm < {{weak_dbm}})::int) AS weak_share
FROM usage_records u JOIN cells c USING (cell_id)
WHERE u.started_at BETWEEN '{{from}}' AND '{{now}}' AND c.region = '{{region}}'
GROUP BY 1, 2;

-- worst_cells 9 redash
SELECT c.cell_name, c.district, c.vendor, c.band_mhz, count(*) AS attempts,
  count(*) FILTER (WHERE u.release_cause IN (38, 41, 47, 102)) AS drops,
  round(100.0 * count(*) FILTER (WHERE u.release_cause IN (38, 41, 47, 102)) / count(*), 2) AS drop_pct
FROM usage_records u
JOIN cells c ON c.cell_id = u.cell_id
WHERE u.started_at >= '{{from}}' AND c.region = '{{region}}'
GROUP BY 1, 2, 3, 4
HAVING count(*) >= 5000
ORDER BY drops DESC, c.cell_name
LIMIT {{top}};

-- release_causes 7 redash
SELECT coalesce(names.label, 'cause ' || u.release_cause) AS cause, count(*) AS records,
  round(100.0 * count(*) / sum(count(*)) OVER (), 2) AS pct
FROM usage_records u
LEFT JOIN (VALUES (16, 'normal clearing'), (17, 'user busy'), (19, 'no answer'), (21, 'rejected'), (34, 'no circuit'),
  (38, 'network out of order'), (41, 'temporary failure'), (102, 'timer expiry')) AS names(code, label) ON names.code = u.release_cause
WHERE u.started_at >= '{{from}}' AND u.started_at < '{{now}}' AND u.service = '{{service}}'
GROUP BY 1 ORDER BY 2 DESC, 1;

-- busy_hour_by_district 4 redash
WITH hourly AS (
  SELECT c.district, date_trunc('hour', u.started_at) AS hour, sum(u.duration_s) / 3600.0 AS erlangs
  FROM usage_records u JOIN cells c USING (cell_id)
  WHERE u.service = 'voice' AND u.started_at >= '{{from}}' AND c.region = '{{region}}'
  GROUP BY 1, 2
)
SELECT DISTINCT ON (district) district, hour AS busy_hour, round(erlangs, 1) AS erlangs
FROM hourly ORDER BY district, erlangs DESC, hour;

-- speed_against_signal 5 redash
SELECT c.band_mhz, c.terrain, count(*) AS sessions, corr(u.throughput_mbps, u.rsrp_dbm) AS correlation,
  regr_slope(u.throughput_mbps, u.rsrp_dbm) AS mbps_per_db,
  percentile_cont(ARRAY[0.1, 0.5, 0.9]) WITHIN GROUP (ORDER BY u.throughput_mbps) AS mbps
FROM usage_records u JOIN cells c USING (cell_id)
WHERE u.started_at >= '{{from}}' AND u.service = 'data' AND u.bytes_down > 500000 AND c.vendor = '{{vendor}}'
GROUP BY 1, 2 ORDER BY 1, 2;

-- before_and_after_upgrade 4 redash
SELECT c.vendor, CASE WHEN u.started_at::date < c.upgraded_on THEN 'before' ELSE 'after' END AS period, count(*) AS sessions,
  round(avg(u.throughput_mbps)::numeric, 1) AS mean_mbps, round(stddev(u.throughput_mbps)::numeric, 1) AS sd_mbps
FROM cells c
JOIN usage_records u ON u.cell_id = c.cell_id
  AND u.started_at >= c.upgraded_on - interval '14 days' AND u.started_at < c.upgraded_on + interval '14 days'
WHERE c.upgraded_on IS NOT NULL AND c.region = '{{region}}' AND u.service = 'data' AND u.radio IN ({{radios}})
GROUP BY 1, 2 ORDER BY 1, 2 DESC;

-- voice_quality_against_last_period 6 redash
WITH cur AS (
  SELECT h.maker, avg(u.voice_mos) AS mos, count(*) AS calls
  FROM usage_records u JOIN handsets h USING (handset_id)
  WHERE u.voice_mos IS NOT NULL AND u.started_at >= '{{from}}' AND u.started_at < '{{now}}' AND u.rsrp_dbm >= {{weak_dbm}} GROUP BY 1
), prev AS (
  SELECT h.maker, avg(u.voice_mos) AS mos, count(*) AS calls
  FROM usage_records u JOIN handsets h USING (handset_id)
  WHERE u.voice_mos IS NOT NULL AND u.started_at >= '{{previous}}' AND u.started_at < '{{from}}' AND u.rsrp_dbm >= {{weak_dbm}} GROUP BY 1
)
SELECT coalesce(cur.maker, prev.maker) AS maker, cur.calls, cur.mos, prev.mos AS mos_before, cur.calls::float / prev.calls - 1 AS growth
FROM cur FULL JOIN prev ON cur.maker = prev.maker ORDER BY 1;

-- active_subscribers 9 metabase
SELECT count(distinct "public"."usage_records"."subscriber_id") AS "count"
FROM "public"."usage_records"
WHERE ("public"."usage_records"."started_at" >= timestamp with time zone '{{from}}')
  AND ("public"."usage_records"."started_at" < timestamp with time zone '{{now}}')
  AND ("public"."usage_records"."tariff" IN ({{tariffs}}));

-- gigabytes_by_app 9 metabase
SELECT DATE_TRUNC('{{grain}}', "source"."started_at") AS "started_at", "source"."app_category" AS "app_category", SUM("source"."GB") AS "sum"
FROM (SELECT "public"."usage_records"."started_at" AS "started_at", "public"."usage_records"."app_category" AS "app_category",
    "public"."usage_records"."tariff" AS "tariff", "public"."usage_records"."service" AS "service",
    CAST("public"."usage_records"."bytes_down" + "public"."usage_records"."bytes_up" AS DOUBLE PRECISION) / NULLIF(CAST(1073741824 AS DOUBLE PRECISION), 0.0) AS "GB"
  FROM "public"."usage_records") AS "source"
WHERE ("source"."service" = 'data') AND ("source"."tariff" IN ({{tariffs}})) AND ("source"."started_at" >= timestamp with time zone '{{from}}')
GROUP BY DATE_TRUNC('{{grain}}', "source"."started_at"), "source"."app_category"
ORDER BY DATE_TRUNC('{{grain}}', "source"."started_at") ASC, "source"."app_category" ASC;

-- handset_search 6 metabase
SELECT "Handsets"."model" AS "Handsets__model", COUNT(*) AS "count", AVG("public"."usage_records"."throughput_mbps") AS "avg",
  CAST(SUM(CASE WHEN "public"."usage_records"."radio" = '5G' THEN 1 ELSE 0.0 END) AS DOUBLE PRECISION) / NULLIF(CAST(COUNT(*) AS DOUBLE PRECISION), 0.0) AS "Share on 5G"
FROM "public"."usage_records"
LEFT JOIN "public"."handsets" AS "Handsets" ON "public"."usage_records"."handset_id" = "Handsets"."handset_id"
WHERE (LOWER("Handsets"."model") LIKE '%{{model_word}}%') AND ("public"."usage_records"."started_at" >= timestamp with time zone '{{from}}')
GROUP BY "Handsets"."model"
ORDER BY "count" DESC, "Handsets"."model" ASC
LIMIT {{top}};

-- call_length_bins 5 metabase
SELECT FLOOR(("public"."usage_records"."duration_s" / 30.0)) * 30.0 AS "duration_s", COUNT(*) AS "count",
  SUM(COUNT(*)) OVER (ORDER BY FLOOR(("public"."usage_records"."duration_s" / 30.0)) * 30.0 ASC ROWS UNBOUNDED PRECEDING) AS "cumulative"
FROM "public"."usage_records"
WHERE ("public"."usage_records"."service" = 'voice') AND "public"."usage_records"."duration_s" BETWEEN 1 AND 1800
  AND ("public"."usage_records"."tariff" IN ({{tariffs}})) AND ("public"."usage_records"."started_at" >= timestamp with time zone '{{from}}')
GROUP BY FLOOR(("public"."usage_records"."duration_s" / 30.0)) * 30.0
ORDER BY FLOOR(("public"."usage_records"."duration_s" / 30.0)) * 30.0 ASC;

-- bundle_uptake 6 metabase
SELECT b.bundle, count(*) AS records, round(sum(u.bytes_down) / 1e9, 1) AS gb, sum(u.charge) AS out_of_bundle
FROM usage_records u, unnest(u.bundles) AS b(bundle)
WHERE u.started_at >= timestamp with time zone '{{from}}' AND u.tariff IN ({{tariffs}})
GROUP BY b.bundle ORDER BY records DESC, b.bundle;

-- revenue_per_user 8 looker
SELECT (TO_CHAR(DATE_TRUNC('week', usage_records."started_at" AT TIME ZONE 'Europe/London'), 'YYYY-MM-DD')) AS "usage_records.started_week",
  usage_records."tariff" AS "usage_records.tariff",
  COALESCE(SUM(usage_records."charge"), 0) AS "usage_records.total_charge",
  COUNT(DISTINCT usage_records."subscriber_id") AS "usage_records.subscribers",
  COALESCE(SUM(usage_records."charge"), 0) / NULLIF(COUNT(DISTINCT usage_records."subscriber_id"), 0) AS "usage_records.arpu"
FROM public.usage_records AS usage_records
WHERE ((usage_records."started_at") >= (TIMESTAMP '{{from}}' AT TIME ZONE 'Europe/London')
  AND (usage_records."started_at") < (TIMESTAMP '{{now}}' AT TIME ZONE 'Europe/London'))
GROUP BY (DATE_TRUNC('week', usage_records."started_at" AT TIME ZONE 'Europe/London')), 2
ORDER BY 1 DESC, 2
FETCH NEXT 500 ROWS ONLY;

-- five_g_pivot 5 looker
SELECT * FROM (
  SELECT *, DENSE_RANK() OVER (ORDER BY z___min_rank, "cells.region") AS z___pivot_row_rank FROM (
    SELECT *, MIN(z___rank) OVER (PARTITION BY "cells.region") AS z___min_rank FROM (
      SELECT *, RANK() OVER (ORDER BY CASE WHEN z__pivot_col_rank = 1 THEN "usage_records.count" END DESC NULLS LAST, "cells.region") AS z___rank FROM (
        SELECT *, DENSE_RANK() OVER (ORDER BY "usage_records.radio" DESC NULLS LAST) AS z__pivot_col_rank FROM (
          SELECT usage_records."radio" AS "usage_records.radio", cells."region" AS "cells.region", COUNT(*) AS "usage_records.count"
          FROM public.usage_records AS usage_records
          LEFT JOIN public.cells AS cells ON usage_records."cell_id" = cells."cell_id"
          LEFT JOIN public.handsets AS handsets ON usage_records."handset_id" = handsets."handset_id"
          WHERE (handsets."supports_5g") AND (usage_records."service") = 'data' AND (usage_records."started_at") >= TIMESTAMP '{{from}}'
          GROUP BY 1, 2) ww
      ) bb WHERE z__pivot_col_rank <= 16384
    ) aa
  ) xx
) zz
WHERE z___pivot_row_rank <= 500 OR z__pivot_col_rank = 1
ORDER BY z___pivot_row_rank, z__pivot_col_rank;

-- tenure_tiers 6 looker
SELECT CASE WHEN (usage_records."started_at"::date - usage_records."activated_on") < 180 THEN '0 Below 180'
    WHEN (usage_records."started_at"::date - usage_records."activated_on") < 365 THEN '1 180 to 364'
    WHEN (usage_records."started_at"::date - usage_records."activated_on") < 1095 THEN '2 365 to 1094'
    ELSE '3 1095 or Above' END AS "usage_records.tenure_days_tier",
  (CASE WHEN usage_records."prepaid" THEN 'Yes' ELSE 'No' END) AS "usage_records.prepaid",
  COUNT(CASE WHEN usage_records."bytes_down" > {{heavy_mb}} * 1000000 THEN 1 ELSE NULL END) AS "usage_records.heavy_sessions",
  AVG(usage_records."charge") AS "usage_records.average_charge",
  PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY CASE WHEN usage_records."service" = 'data' THEN usage_records."bytes_down" END) AS "usage_records.median_bytes"
FROM public.usage_records AS usage_records
WHERE (usage_records."started_at") >= TIMESTAMP '{{from}}' AND '{{bundle}}' = ANY (usage_records."bundles")
GROUP BY 1, 2 ORDER BY 1, 2
FETCH NEXT 500 ROWS ONLY;

-- subscriber_facts 3 looker
WITH subscriber_facts AS (
  SELECT subscriber_id, SUM(bytes_down) / 1e6 AS mb, COUNT(DISTINCT started_at::date) AS active_days
  FROM usage_records WHERE started_at >= TIMESTAMP '{{from}}' AND tariff IN ({{tariffs}}) GROUP BY 1
)
SELECT CASE WHEN subscriber_facts.mb < {{heavy_mb}} THEN 'light' WHEN subscriber_facts.mb < 20 * {{heavy_mb}} THEN 'medium' ELSE 'heavy' END AS "subscriber_facts.segment",
  COUNT(*) AS "subscriber_facts.count", AVG(subscriber_facts.active_days) AS "subscriber_facts.average_active_days"
FROM subscriber_facts GROUP BY 1 ORDER BY 2 DESC
FETCH NEXT 500 ROWS ONLY;

-- week_by_hour 7 tableau
SELECT (1 + CAST(EXTRACT(DOW FROM "usage_records"."started_at") AS INTEGER)) AS "wd:started_at:ok",
  CAST(TRUNC(EXTRACT(HOUR FROM "usage_records"."started_at")) AS INTEGER) AS "hr:started_at:ok",
  SUM(1) AS "cnt:usage_records:ok", SUM((CAST("usage_records"."duration_s" AS DOUBLE PRECISION) / 60)) AS "sum:Minutes:ok"
FROM "public"."usage_records" "usage_records"
WHERE (("usage_records"."service" = '{{service}}') AND ("usage_records"."started_at" >= (TIMESTAMP '{{from}}')) AND ("usage_records"."started_at" <= (TIMESTAMP '{{now}}')))
GROUP BY 1, 2;

-- top_districts_by_maker 5 tableau
SELECT "cells"."district" AS "district", "handsets"."maker" AS "maker", SUM("usage_records"."bytes_down") AS "sum:bytes_down:ok"
FROM "public"."usage_records" "usage_records"
  INNER JOIN "public"."cells" "cells" ON ("usage_records"."cell_id" = "cells"."cell_id")
  INNER JOIN "public"."handsets" "handsets" ON ("usage_records"."handset_id" = "handsets"."handset_id")
  INNER JOIN (
    SELECT "cells"."district" AS "district", COUNT(1) AS "$__alias__0"
    FROM "public"."usage_records" "usage_records" INNER JOIN "public"."cells" "cells" ON ("usage_records"."cell_id" = "cells"."cell_id")
    WHERE ("usage_records"."started_at" >= (TIMESTAMP '{{from}}'))
    GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 ASC NULLS FIRST LIMIT {{top}}
  ) "t0" ON ("cells"."district" IS NOT DISTINCT FROM "t0"."district")
WHERE ("usage_records"."started_at" >= (TIMESTAMP '{{from}}'))
GROUP BY 1, 2;

-- sessions_above_their_app 4 tableau
SELECT "usage_records"."tariff" AS "tariff",
  AVG((CASE WHEN ("usage_records"."bytes_down" > "t0"."__measure__0") THEN 1.0 ELSE 0.0 END)) AS "avg:Above Average:ok",
  AVG(("usage_records"."bytes_down" / NULLIF("t0"."__measure__0", 0))) AS "avg:Index:ok"
FROM "public"."usage_records" "usage_records"
  INNER JOIN (
    SELECT "usage_records"."app_category" AS "app_category", AVG(CAST("usage_records"."bytes_down" AS DOUBLE PRECISION)) AS "__measure__0"
    FROM "public"."usage_records" "usage_records"
    WHERE (("usage_records"."service" = 'data') AND ("usage_records"."started_at" >= (TIMESTAMP '{{from}}')))
    GROUP BY 1
  ) "t0" ON ("usage_records"."app_category" IS NOT DISTINCT FROM "t0"."app_category")
WHERE (("usage_records"."service" = 'data') AND ("usage_records"."started_at" >= (TIMESTAMP '{{from}}')))
GROUP BY 1;

-- activation_cohorts 5 tableau
SELECT CAST(TRUNC(EXTRACT(YEAR FROM "usage_records"."activated_on")) AS INTEGER) AS "yr:activated_on:ok",
  DATE_TRUNC('{{grain}}', CAST("usage_records"."started_at" AS TIMESTAMP)) AS "t:started_at:ok",
  COUNT(DISTINCT "usage_records"."subscriber_id") AS "ctd:subscriber_id:ok", SUM("usage_records"."charge") AS "sum:charge:ok"
FROM "public"."usage_records" "usage_records"
WHERE (("usage_records"."tariff" IN ({{tariffs}})) AND ("usage_records"."started_at" >= (TIMESTAMP '{{from}}')))
GROUP BY 1, 2;

-- margin_over_time 10 superset
SELECT DATE_TRUNC('{{grain}}', started_at) AS started_at, service AS service, sum(charge) AS "SUM(charge)",
  sum(charge - wholesale_cost) / NULLIF(sum(charge), 0) AS "Margin"
FROM public.usage_records
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND tariff IN ({{tariffs}})
GROUP BY DATE_TRUNC('{{grain}}', started_at), service
ORDER BY "SUM(charge)" DESC
LIMIT 10000;

-- roaming_partners 7 superset
SELECT DATE_TRUNC('{{grain}}', started_at) AS started_at, visited_network AS visited_network, sum(wholesale_cost) AS "SUM(wholesale_cost)"
FROM public.usage_records
JOIN (SELECT visited_network AS visited_network__, count(*) AS mme_inner__
  FROM public.usage_records
  WHERE visited_network IS NOT NULL AND started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US')
    AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  GROUP BY visited_network ORDER BY mme_inner__ DESC, visited_network LIMIT {{top}}) AS series_limit ON visited_network = visited_network__
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
GROUP BY DATE_TRUNC('{{grain}}', started_at), visited_network
ORDER BY "SUM(wholesale_cost)" DESC
LIMIT 10000;

-- rating_errors 8 superset
SELECT status AS status, error AS error, node AS node, COUNT(*) AS count, sum(wholesale_cost) AS "Cost at risk", AVG(lag_s) AS "AVG(lag_s)"
FROM (SELECT started_at, service, wholesale_cost, rating ->> 'status' AS status, coalesce(rating ->> 'error', 'none') AS error,
    rating ->> 'node' AS node, (rating ->> 'lag_s')::int AS lag_s FROM usage_records) AS virtual_table
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND status != 'rated' AND service = '{{service}}'
GROUP BY status, error, node
ORDER BY count DESC
LIMIT 1000;

-- promotions 5 superset
SELECT rating #>> '{promo,code}' AS "Promotion", COUNT(*) AS count,
  sum(charge * (rating -> 'promo' ->> 'percent')::numeric / 100) AS "Discount", COUNT(DISTINCT subscriber_id) AS "COUNT_DISTINCT(subscriber_id)"
FROM public.usage_records
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND (rating ? 'promo') AND tariff IN ({{tariffs}})
GROUP BY rating #>> '{promo,code}'
ORDER BY "Discount" DESC
LIMIT 100;

-- corporate_access_points 4 superset
SELECT substring(apn from '^corp([0-9]+)\.') AS "Customer", sum(bytes_down + bytes_up) / 1e9 AS "GB", max(bytes_down) AS "MAX(bytes_down)", COUNT(*) AS count
FROM public.usage_records
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND apn ILIKE '%.VPN.%'
GROUP BY substring(apn from '^corp([0-9]+)\.')
ORDER BY "GB" DESC
LIMIT {{top}};

-- revenue_cards 9 powerbi
select sum("rows"."charge") as "a0", sum("rows"."wholesale_cost") as "a1", count("rows"."visited_network") as "a2", count(1) as "a3",
  sum(cast("rows"."duration_s" as decimal)) as "a4"
from (
  select "_"."charge", "_"."wholesale_cost", "_"."visited_network", "_"."duration_s"
  from "public"."usage_records" "_"
  where ("_"."started_at" >= timestamp '{{from}}' and "_"."started_at" < timestamp '{{now}}') and "_"."tariff" in ({{tariffs}})
) "rows";

-- revenue_matrix 6 powerbi
select "_"."region", "_"."tariff", "_"."a0", "_"."a1"
from (
  select "rows"."region" as "region", "rows"."tariff" as "tariff", sum("rows"."charge") as "a0",
    count(distinct("rows"."cell_id")) + max(case when "rows"."cell_id" is null then 1 else 0 end) as "a1"
  from (
    select "$Outer"."tariff", "$Outer"."charge", "$Outer"."cell_id", "$Inner"."region"
    from (select * from "public"."usage_records" "_" where "_"."started_at" >= timestamp '{{from}}' and "_"."service" = '{{service}}') "$Outer"
    left outer join "public"."cells" "$Inner" on ("$Outer"."cell_id" = "$Inner"."cell_id")
  ) "rows"
  group by "region", "tariff"
) "_"
where not "_"."a0" is null or not "_"."a1" is null
limit 1000001;

-- largest_charges 5 powerbi
select "_"."subscriber_id", "_"."record_id", "_"."started_at", "_"."service", "_"."visited_network", "_"."bytes_down", "_"."charge"
from "public"."usage_records" "_"
where "_"."started_at" >= timestamp '{{from}}' and "_"."visited_network" is not null and "_"."bytes_down" > {{heavy_mb}} * 1000000
order by "_"."charge" desc, "_"."subscriber_id", "_"."record_id"
limit 501;

-- destinations 6 notebook
with zones(prefix, zone, pence_a_minute) as (
  values ('+447', 'mobile', 0.4), ('+442', 'landline', 0.1), ('+44800', 'freephone', 0), ('+449', 'premium', 55),
    ('+48', 'Europe', 1.9), ('+91', 'Asia', 1.2), ('+1', 'America', 0.8), ('+234', 'Africa', 9.5), ('+882', 'satellite', 240)
)
select z.zone, count(*) as calls, sum(ceil(u.duration_s / 60.0)) as billed_minutes,
  round(sum(ceil(u.duration_s / 60.0) * z.pence_a_minute) / 100, 2) as interconnect_due, sum(u.charge) as charged
from usage_records u
join zones z on u.other_number like z.prefix || '%'
where u.service = 'voice' and u.direction = 'out' and u.started_at between '{{from}}' and '{{now}}'
group by z.zone order by interconnect_due desc, z.zone;

-- suspected_sim_boxes 4 notebook
select subscriber_id, count(*) as calls, count(distinct other_number) as numbers, count(distinct cell_id) as cells,
  round(avg(duration_s)) as mean_seconds, sum(wholesale_cost) as cost
from usage_records
where service = 'voice' and direction = 'out' and prepaid and started_at >= '{{from}}'
group by subscriber_id
having count(*) >= 500
order by calls desc, subscriber_id
limit {{top}};

-- margin_rollup 6 notebook
select coalesce(tariff, 'All tariffs') as tariff,
  case when grouping(visited_network is not null) = 1 then 'all' when visited_network is not null then 'roaming' else 'home' end as place,
  sum(charge) as revenue, sum(wholesale_cost) as cost,
  sum(charge) filter (where started_at >= '{{from}}') - sum(charge) filter (where started_at < '{{from}}') as change
from usage_records
where started_at >= '{{previous}}' and started_at < '{{now}}' and service = '{{service}}'
group by rollup (tariff, visited_network is not null)
order by grouping(tariff), 1, 2;

-- share_of_heaviest_sessions 4 notebook
with cutoff as (
  select percentile_disc(0.99) within group (order by bytes_down) as bytes
  from usage_records where service = 'data' and started_at >= '{{from}}' and tariff in ({{tariffs}})
)
select coalesce(app_category, 'unclassified') as app, count(*) filter (where bytes_down >= cutoff.bytes) as heavy_sessions,
  round(100.0 * sum(bytes_down) filter (where bytes_down >= cutoff.bytes) / sum(bytes_down), 1) as pct_of_volume
from usage_records cross join cutoff
where service = 'data' and started_at >= '{{from}}' and tariff in ({{tariffs}})
group by 1 order by 2 desc, 1;

-- unbilled_usage_by_day 5 notebook
with daily as (
  select (started_at at time zone 'Europe/London')::date as day, count(*) as records,
    count(*) filter (where rating @> '{"status": "rejected"}' or (prepaid and charge = 0 and duration_s > 0)) as unbilled
  from usage_records
  where started_at >= '{{previous}}' and not bundles && array['{{bundle}}']
  group by 1
)
select day, to_char(day, 'Dy') as weekday, unbilled, round(1e4 * unbilled / records, 1) as per_10k,
  unbilled - lag(unbilled, 7) over (order by day) as against_last_week,
  round((unbilled - avg(unbilled) over ()) / nullif(stddev(unbilled) over (), 0), 2) as z_score
from daily order by day;
