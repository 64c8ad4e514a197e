-- Model-written panels of a parcel carrier: operations first, then service quality, then finance.

-- scans_by_type 10 grafana
SELECT floor(extract(epoch from scanned_at)/{{step}})*{{step}} AS "time", scan_type AS metric, count(*) AS value
FROM scans
WHERE scanned_at BETWEEN '{{from}}' AND '{{now}}'
GROUP BY 1, 2
ORDER BY 1, 2;

-- network_totals 10 grafana
SELECT count(*) FILTER (WHERE scan_type = 'PICKUP') AS "Picked up",
  count(*) FILTER (WHERE scan_type = 'OUT_FOR_DELIVERY') AS "On the road",
  count(*) FILTER (WHERE scan_type = 'DELIVERED') AS "Delivered",
  100.0 * count(exception_code) / nullif(count(*), 0) AS "Exception %"
FROM scans
WHERE scanned_at BETWEEN '{{from}}' AND '{{now}}';

-- facility_in_and_out 8 grafana
SELECT floor(extract(epoch from scanned_at)/{{step}})*{{step}} AS "time",
  sum(CASE WHEN scan_type = 'ARRIVED' THEN 1 ELSE 0 END) AS "inbound",
  sum(CASE WHEN scan_type = 'DEPARTED' THEN -1 ELSE 0 END) AS "outbound"
FROM scans
WHERE scanned_at BETWEEN '{{from}}' AND '{{now}}' AND facility_id IN ('{{facility}}')
GROUP BY 1
ORDER BY 1;

-- upload_lag 6 grafana
SELECT floor(extract(epoch from scanned_at)/{{step}})*{{step}} AS "time",
  percentile_cont(0.5) WITHIN GROUP (ORDER BY upload_lag_s) AS p50,
  percentile_cont(0.95) WITHIN GROUP (ORDER BY upload_lag_s) AS p95
FROM scans
WHERE scanned_at BETWEEN '{{from}}' AND '{{now}}'
GROUP BY 1
ORDER BY 1;

-- slow_scanners 5 grafana
SELECT coalesce(device->>'model', 'keyed by hand') AS model, device->>'fw' AS firmware, count(*) AS scans,
  avg((upload_lag_s > {{lag_seconds}})::int) AS slow_share
FROM scans
WHERE scanned_at BETWEEN '{{from}}' AND '{{now}}'
GROUP BY 1, 2
ORDER BY slow_share DESC;

-- region_exceptions 7 grafana
SELECT floor(extract(epoch from s.scanned_at)/{{step}})*{{step}} AS "time", s.exception_code AS metric, count(*) AS value
FROM scans s
JOIN facilities f USING (facility_id)
WHERE s.scanned_at BETWEEN '{{from}}' AND '{{now}}' AND s.scan_type = 'EXCEPTION' AND f.region = '{{region}}'
GROUP BY 1, 2
ORDER BY 1;

-- couriers_on_the_road 5 grafana
SELECT date_bin('1 hour', scanned_at, TIMESTAMPTZ '2026-01-01') AS "time", count(DISTINCT courier_id) AS couriers,
  count(*) FILTER (WHERE scan_type = 'DELIVERED') AS deliveries
FROM scans
WHERE scanned_at BETWEEN '{{from}}' AND '{{now}}' AND courier_id IS NOT NULL
  AND facility_id IN (SELECT facility_id FROM facilities WHERE region = '{{region}}')
GROUP BY 1
ORDER BY 1;

-- latest_exceptions 5 grafana
SELECT scanned_at AS "time", tracking_no, exception_code, array_to_string(handling, ', ') AS handling, note
FROM scans
WHERE scanned_at BETWEEN '{{from}}' AND '{{now}}' AND facility_id = {{facility}} AND exception_code IS NOT NULL
ORDER BY scanned_at DESC, tracking_no
LIMIT 100;

-- manual_sort_load 4 grafana
SELECT floor(extract(epoch from scanned_at)/{{step}})*{{step}} AS "time", count(*) AS pieces, sum(weight_kg) / 1000 AS tonnes
FROM scans
WHERE scanned_at BETWEEN '{{from}}' AND '{{now}}' AND scan_type = 'SORTED'
  AND (weight_kg > {{min_kg}} OR handling && ARRAY['oversize','hazmat'])
GROUP BY 1
ORDER BY 1;

-- hub_utilization 5 hand_operations
with hourly as (
  select facility_id, date_trunc('hour', scanned_at) as hr, count(*) as n
  from scans
  where scanned_at >= '{{from}}' and scanned_at < '{{now}}' and scan_type in ('ARRIVED', 'SORTED', 'DEPARTED')
  group by 1, 2
)
select f.code, round(avg(h.n)) as avg_per_hour, max(h.n) as peak, round(100.0 * max(h.n) / f.hourly_capacity, 1) as peak_pct
from hourly h
join facilities f on f.facility_id = h.facility_id
where f.kind <> 'depot'
group by f.code, f.hourly_capacity
order by peak_pct desc, f.code
limit 20;

-- floor_backlog 3 hand_operations
with hours as (
  select generate_series(date_trunc('hour', '{{from}}'::timestamptz), '{{now}}'::timestamptz, interval '1 hour') as hr
), flow as (
  select date_trunc('hour', scanned_at) as hr,
    count(*) filter (where scan_type = 'ARRIVED') - count(*) filter (where scan_type = 'DEPARTED') as net
  from scans
  where facility_id = {{facility}} and scanned_at >= '{{from}}' and scanned_at < '{{now}}'
  group by 1
)
select hr, coalesce(net, 0) as net, sum(coalesce(net, 0)) over (order by hr) as backlog
from hours left join flow using (hr)
order by hr;

-- volume_by_local_shift 3 hand_operations
select f.region,
  case when (s.scanned_at at time zone f.time_zone)::time between '04:00' and '11:59:59' then 'preload'
       when (s.scanned_at at time zone f.time_zone)::time between '12:00' and '19:59:59' then 'day'
       else 'night' end as shift,
  count(*) as scans, count(*) filter (where s.exception_code = 'MISSORT') as missorts
from scans s
join facilities f on f.facility_id = s.facility_id
where s.scanned_at >= '{{from}}' and s.scanned_at < '{{now}}'
group by 1, 2
order by 1, 2;

-- parcels_by_last_status 3 hand_operations
select scan_type as last_status, count(*) as parcels, count(*) filter (where promised_at < '{{now}}') as past_promise
from (
  select distinct on (tracking_no) tracking_no, scan_type, promised_at
  from scans
  where shipper_id = {{shipper}} and scanned_at >= '{{from}}' and scanned_at < '{{now}}'
  order by tracking_no, scanned_at desc, scan_id
) latest
where scan_type not in ('DELIVERED', 'RETURNED')
group by 1
order by 2 desc;

-- busiest_lanes 4 hand_operations
select o.code || ' > ' || d.code as lane, count(*) as pieces, round(sum(s.weight_kg)) as kg,
  round(avg(s.minutes_in_network) / 60, 1) as avg_age_hours
from scans s
join facilities o on o.facility_id = s.origin_facility_id
join facilities d on d.facility_id = s.facility_id
where s.scan_type = 'ARRIVED' and s.origin_facility_id <> s.facility_id
  and s.scanned_at >= '{{from}}' and s.scanned_at < '{{now}}'
group by 1
order by pieces desc, lane
limit 25;

-- on_time_trend 10 metabase
SELECT DATE_TRUNC('{{grain}}', "public"."scans"."scanned_at") AS "scanned_at",
  CAST(SUM(CASE WHEN "public"."scans"."scanned_at" <= "public"."scans"."promised_at" THEN 1 ELSE 0.0 END) AS DOUBLE PRECISION) / NULLIF(CAST(COUNT(*) AS DOUBLE PRECISION), 0.0) AS "On time"
FROM "public"."scans"
WHERE ("public"."scans"."scan_type" = 'DELIVERED') AND ("public"."scans"."promised_at" IS NOT NULL)
  AND ("public"."scans"."scanned_at" >= timestamp with time zone '{{from}}') AND ("public"."scans"."scanned_at" < timestamp with time zone '{{now}}')
GROUP BY DATE_TRUNC('{{grain}}', "public"."scans"."scanned_at")
ORDER BY DATE_TRUNC('{{grain}}', "public"."scans"."scanned_at") ASC;

-- exceptions_by_service 8 metabase
SELECT "services__via__service_id"."name" AS "services__via__service_id__name", "public"."scans"."exception_code" AS "exception_code", COUNT(*) AS "count"
FROM "public"."scans"
LEFT JOIN "public"."services" AS "services__via__service_id" ON "public"."scans"."service_id" = "services__via__service_id"."service_id"
WHERE ("public"."scans"."scan_type" = 'EXCEPTION') AND (("public"."scans"."exception_code" <> 'WEATHER') OR ("public"."scans"."exception_code" IS NULL))
  AND ("public"."scans"."scanned_at" >= timestamp with time zone '{{from}}') AND ("public"."scans"."scanned_at" < timestamp with time zone '{{now}}')
GROUP BY "services__via__service_id"."name", "public"."scans"."exception_code"
ORDER BY "services__via__service_id"."name" ASC, "public"."scans"."exception_code" ASC;

-- transit_histogram 6 metabase
SELECT FLOOR(("source"."Transit hours" / 12.5)) * 12.5 AS "Transit hours", COUNT(*) AS "count"
FROM (SELECT "public"."scans"."scanned_at" AS "scanned_at", "public"."scans"."scan_type" AS "scan_type", "public"."scans"."service_id" AS "service_id",
    CAST("public"."scans"."minutes_in_network" AS DOUBLE PRECISION) / 60.0 AS "Transit hours" FROM "public"."scans") AS "source"
WHERE ("source"."scan_type" = 'DELIVERED') AND ("source"."service_id" IN ({{service_ids}}))
  AND ("source"."scanned_at" >= timestamp with time zone '{{from}}') AND ("source"."scanned_at" < timestamp with time zone '{{now}}')
GROUP BY FLOOR(("source"."Transit hours" / 12.5)) * 12.5
ORDER BY FLOOR(("source"."Transit hours" / 12.5)) * 12.5 ASC;

-- parcels_damaged_or_lost 6 metabase
SELECT count(distinct "public"."scans"."tracking_no") AS "count"
FROM "public"."scans"
WHERE (("public"."scans"."exception_code" = 'DAMAGED') OR ("public"."scans"."exception_code" = 'LOST'))
  AND ("public"."scans"."scanned_at" >= timestamp with time zone '{{from}}') AND ("public"."scans"."scanned_at" < timestamp with time zone '{{now}}');

-- notes_that_mention 3 metabase
SELECT CAST("public"."scans"."scanned_at" AS date) AS "scanned_at", COUNT(*) AS "count"
FROM "public"."scans"
WHERE (LOWER("public"."scans"."note") LIKE '%{{word}}%')
  AND ("public"."scans"."scanned_at" >= timestamp with time zone '{{from}}') AND ("public"."scans"."scanned_at" < timestamp with time zone '{{now}}')
GROUP BY CAST("public"."scans"."scanned_at" AS date)
ORDER BY CAST("public"."scans"."scanned_at" AS date) ASC;

-- returns_by_industry 4 metabase
SELECT "Shippers"."industry" AS "Shippers__industry", COUNT(*) AS "count", AVG("public"."scans"."weight_kg") AS "avg"
FROM "public"."scans"
LEFT JOIN (SELECT "public"."shippers"."shipper_id" AS "shipper_id", "public"."shippers"."tier" AS "tier", "public"."shippers"."industry" AS "industry"
  FROM "public"."shippers") AS "Shippers" ON "public"."scans"."shipper_id" = "Shippers"."shipper_id"
WHERE ("public"."scans"."scan_type" = 'RETURNED') AND ("Shippers"."tier" = '{{tier}}')
  AND ("public"."scans"."scanned_at" >= timestamp with time zone '{{from}}') AND ("public"."scans"."scanned_at" < timestamp with time zone '{{now}}')
GROUP BY "Shippers"."industry"
ORDER BY "count" DESC, "Shippers"."industry" ASC;

-- first_attempt_rate 8 superset
SELECT DATE_TRUNC('{{grain}}', scanned_at) AS scanned_at, SUM(CASE WHEN attempt = 1 THEN 1 ELSE 0 END) * 1.0 / COUNT(*) AS "First attempt"
FROM public.scans
WHERE scanned_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND scanned_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND scan_type IN ('DELIVERED') AND service_id IN ({{service_ids}})
GROUP BY DATE_TRUNC('{{grain}}', scanned_at)
ORDER BY "First attempt" DESC
LIMIT 10000;

-- failed_attempt_heatmap 4 superset
SELECT to_char(scanned_at AT TIME ZONE 'America/Chicago', 'ID Dy') AS "Weekday", EXTRACT(HOUR FROM scanned_at AT TIME ZONE 'America/Chicago') AS "Hour", COUNT(*) AS count
FROM public.scans
WHERE scanned_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND scanned_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND exception_code IN ('NOT_HOME', 'NO_ACCESS', 'CLOSED')
GROUP BY to_char(scanned_at AT TIME ZONE 'America/Chicago', 'ID Dy'), EXTRACT(HOUR FROM scanned_at AT TIME ZONE 'America/Chicago')
LIMIT 10000;

-- worst_facilities_trend 5 superset
SELECT DATE_TRUNC('{{grain}}', scanned_at) AS scanned_at, facility_id AS facility_id, COUNT(*) AS count
FROM public.scans
JOIN (SELECT facility_id AS facility_id__, COUNT(*) AS mme_inner__
  FROM public.scans
  WHERE scanned_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND scanned_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
    AND scan_type = 'EXCEPTION'
  GROUP BY facility_id
  ORDER BY mme_inner__ DESC, facility_id
  LIMIT 5) AS series_limit ON facility_id = facility_id__
WHERE scanned_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND scanned_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND scan_type = 'EXCEPTION'
GROUP BY DATE_TRUNC('{{grain}}', scanned_at), facility_id
ORDER BY count DESC
LIMIT 10000;

-- late_by_zip3 4 superset
SELECT zip3 AS zip3, COUNT(*) AS count, SUM(is_late::int) AS "Late", AVG(hours_late) FILTER (WHERE is_late) AS "Hours late"
FROM (SELECT scanned_at, left(dest_postcode, 3) AS zip3, scanned_at > promised_at AS is_late,
    EXTRACT(EPOCH FROM scanned_at - promised_at) / 3600 AS hours_late
  FROM scans WHERE scan_type = 'DELIVERED' AND dest_country = 'US' AND promised_at IS NOT NULL) AS virtual_table
WHERE scanned_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND scanned_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
GROUP BY zip3
ORDER BY "Late" DESC
LIMIT 1000;

-- special_handling_quality 4 superset
SELECT dest_country AS dest_country, COUNT(*) AS count, COUNT(exception_code) * 1000.0 / COUNT(*) AS "Exceptions per 1,000", MAX(minutes_in_network) AS "MAX(minutes_in_network)"
FROM public.scans
WHERE scanned_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND scanned_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND ('{{handling}}' = ANY(handling))
GROUP BY dest_country
ORDER BY count DESC
LIMIT 100;

-- transit_against_target 6 hand_quality
select v.name, v.target_hours, count(*) as delivered,
  percentile_cont(array[0.5, 0.9, 0.99]) within group (order by s.minutes_in_network / 60.0) as hours_p50_p90_p99,
  round(stddev(s.minutes_in_network / 60.0), 1) as sd_hours,
  round(100.0 * count(*) filter (where s.minutes_in_network <= v.target_hours * 60) / count(*), 2) as within_target_pct
from scans s
join services v using (service_id)
where s.scan_type = 'DELIVERED' and s.scanned_at >= '{{from}}' and s.scanned_at < '{{now}}'
group by 1, 2
order by 2;

-- exception_pareto 5 hand_quality
select initcap(replace(exception_code, '_', ' ')) as reason, count(*) as n,
  round(100.0 * sum(count(*)) over (order by count(*) desc, exception_code) / sum(count(*)) over (), 1) as cumulative_pct
from scans
where exception_code is not null and shipper_id = {{shipper}} and scanned_at >= '{{from}}' and scanned_at < '{{now}}'
group by exception_code
order by n desc, exception_code;

-- worst_three_in_each_region 3 hand_quality
with rates as (
  select f.region, f.code, count(*) as n, count(s.exception_code)::numeric / count(*) as rate
  from scans s
  join facilities f on f.facility_id = s.facility_id
  where s.scanned_at >= '{{from}}' and s.scanned_at < '{{now}}'
  group by 1, 2
  having count(*) >= 50
), ranked as (
  select *, row_number() over (partition by region order by rate desc, code) as place from rates
)
select region, code, n, round(100 * rate, 2) as exception_pct, round(rate / nullif((select avg(rate) from rates), 0), 2) as times_average
from ranked
where place <= 3
order by region, place;

-- delivered_after_exception 2 hand_quality
select e.exception_code, count(*) as recovered_in_two_days
from scans e
where e.scan_type = 'EXCEPTION' and e.facility_id = {{facility}} and e.scanned_at >= '{{from}}' and e.scanned_at < '{{now}}'
  and exists (
    select 1 from scans d
    where d.tracking_no = e.tracking_no and d.scan_type = 'DELIVERED' and d.scanned_at >= '{{from}}'
      and d.scanned_at between e.scanned_at and e.scanned_at + interval '48 hours')
group by 1
order by 2 desc;

-- revenue_totals 10 tableau
SELECT SUM(("scans"."charge" + COALESCE("scans"."surcharge", 0))) AS "sum:Calculation_Revenue:ok", AVG(CAST("scans"."charge" AS DOUBLE PRECISION)) AS "avg:charge:ok", SUM(1) AS "cnt:scans:ok"
FROM "public"."scans" "scans"
WHERE (("scans"."scan_type" = 'DELIVERED') AND ("scans"."scanned_at" >= (TIMESTAMP '{{from}}')) AND ("scans"."scanned_at" < (TIMESTAMP '{{now}}')))
HAVING (COUNT(1) > 0);

-- revenue_by_service 9 tableau
SELECT CAST("services"."name" AS TEXT) AS "name", SUM("scans"."charge") AS "sum:charge:ok", DATE_TRUNC('{{grain}}', CAST("scans"."scanned_at" AS TIMESTAMP)) AS "t:scanned_at:ok"
FROM "public"."scans" "scans"
  INNER JOIN "public"."services" "services" ON ("scans"."service_id" = "services"."service_id")
WHERE (("scans"."scanned_at" >= (TIMESTAMP '{{from}}')) AND ("scans"."scanned_at" < (TIMESTAMP '{{now}}')))
GROUP BY 1, 3;

-- net_revenue_by_segment 7 tableau
SELECT "shippers"."industry" AS "industry", "shippers"."tier" AS "tier",
  SUM(("scans"."charge" * (1 - "shippers"."discount"))) AS "sum:Calculation_Net:ok", COUNT(DISTINCT "scans"."shipper_id") AS "ctd:shipper_id:ok"
FROM "public"."scans" "scans"
  LEFT JOIN "public"."shippers" "shippers" ON ("scans"."shipper_id" = "shippers"."shipper_id")
WHERE ((NOT ("scans"."charge" IS NULL)) AND ("scans"."scanned_at" >= (TIMESTAMP '{{from}}')) AND ("scans"."scanned_at" < (TIMESTAMP '{{now}}')))
GROUP BY 1, 2;

-- yield_by_weight_band 6 tableau
SELECT (CASE WHEN ("scans"."weight_kg" IS NULL) THEN 'Not weighed' WHEN ("scans"."weight_kg" < 1) THEN 'Under 1 kg' WHEN ("scans"."weight_kg" < 5) THEN '1-5 kg'
    WHEN ("scans"."weight_kg" < 20) THEN '5-20 kg' ELSE '20 kg +' END) AS "Calculation_Band",
  (CASE WHEN SUM("scans"."weight_kg") = 0 THEN NULL ELSE CAST(SUM("scans"."charge") AS DOUBLE PRECISION) / SUM("scans"."weight_kg") END) AS "usr:Calculation_Yield:ok",
  COUNT("scans"."charge") AS "cnt:charge:ok"
FROM "public"."scans" "scans"
WHERE (("scans"."scan_type" = 'DELIVERED') AND ("scans"."service_id" IN ({{service_ids}}))
  AND ("scans"."scanned_at" >= (TIMESTAMP '{{from}}')) AND ("scans"."scanned_at" < (TIMESTAMP '{{now}}')))
GROUP BY 1;

-- costly_exports 4 tableau
SELECT "scans"."dest_country" AS "dest_country", CAST(TRUNC(EXTRACT(MONTH FROM "scans"."scanned_at")) AS INTEGER) AS "mn:scanned_at:ok",
  SUM("scans"."charge") AS "sum:charge:ok", SUM("scans"."surcharge") AS "sum:surcharge:ok"
FROM "public"."scans" "scans"
WHERE (("scans"."dest_country" <> 'US') AND ("scans"."charge" >= {{min_charge}})
  AND ("scans"."scanned_at" >= (TIMESTAMP '{{from}}')) AND ("scans"."scanned_at" < (TIMESTAMP '{{now}}')))
GROUP BY 1, 2;

-- charge_against_service_average 3 tableau
SELECT "facilities"."region" AS "region", AVG(("scans"."charge" / NULLIF("t0"."__measure__0", 0))) AS "avg:Calculation_Index:ok"
FROM "public"."scans" "scans"
  INNER JOIN "public"."facilities" "facilities" ON ("scans"."origin_facility_id" = "facilities"."facility_id")
  INNER JOIN (
    SELECT "scans"."service_id" AS "service_id", AVG(CAST("scans"."charge" AS DOUBLE PRECISION)) AS "__measure__0"
    FROM "public"."scans" "scans"
    WHERE (("scans"."scanned_at" >= (TIMESTAMP '{{from}}')) AND ("scans"."scanned_at" < (TIMESTAMP '{{now}}')))
    GROUP BY 1
  ) "t0" ON ("scans"."service_id" IS NOT DISTINCT FROM "t0"."service_id")
WHERE (("scans"."scan_type" = 'DELIVERED') AND ("scans"."scanned_at" >= (TIMESTAMP '{{from}}')) AND ("scans"."scanned_at" < (TIMESTAMP '{{now}}')))
GROUP BY 1;

-- top_accounts_against_last_period 7 hand_finance
with billed as (
  select shipper_id, sum(charge) filter (where scanned_at >= '{{from}}') as this_period, sum(charge) filter (where scanned_at < '{{from}}') as last_period
  from scans
  where scan_type = 'DELIVERED' and scanned_at >= '{{previous}}' and scanned_at < '{{now}}'
  group by shipper_id
)
select c.name, b.this_period, b.last_period, round(100 * (b.this_period / nullif(b.last_period, 0) - 1), 1) as growth_pct
from billed b
join shippers c using (shipper_id)
where c.tier = '{{tier}}'
order by b.this_period desc nulls last, c.name
limit 25;

-- refund_exposure 5 hand_finance
select case when grouping(v.name) = 1 then 'All services' else v.name end as service, coalesce(c.tier, 'All tiers') as tier,
  count(*) as late_parcels, round(sum(s.charge * (1 - c.discount)), 2) as refundable
from scans s
join services v on v.service_id = s.service_id and v.money_back
join shippers c on c.shipper_id = s.shipper_id
where s.scan_type = 'DELIVERED' and s.scanned_at > s.promised_at + interval '15 minutes'
  and s.scanned_at >= '{{from}}' and s.scanned_at < '{{now}}'
group by rollup (v.name, c.tier)
order by v.name nulls last, c.tier nulls last;

-- surcharges_by_handling 4 hand_finance
select h.tag, count(*) as parcels, round(sum(s.surcharge / cardinality(s.handling)), 2) as allocated_surcharge
from scans s
cross join lateral unnest(s.handling) as h(tag)
where s.surcharge > 0 and s.scanned_at >= '{{from}}' and s.scanned_at < '{{now}}'
group by h.tag
order by allocated_surcharge desc;

-- daily_revenue_run_rate 5 hand_finance
select billing_day, revenue, sum(revenue) over (partition by date_trunc('month', billing_day) order by billing_day) as running_in_month,
  round(avg(revenue) over (order by billing_day rows between 6 preceding and current row), 2) as avg_7d,
  revenue - lag(revenue, 7) over (order by billing_day) as against_last_week
from (
  select (s.scanned_at at time zone 'America/New_York')::date as billing_day, sum(s.charge + coalesce(s.surcharge, 0)) as revenue
  from scans s
  join services v on v.service_id = s.service_id
  where v.family = '{{family}}' and s.charge is not null and s.scanned_at >= '{{from}}' and s.scanned_at < '{{now}}'
  group by 1
) daily
order by billing_day;

-- revenue_by_signing_year 4 hand_finance
select extract(year from c.signed_on)::int as signed_in, count(*) as parcels, sum(s.charge) as list_revenue,
  round(100 * sum(s.charge * c.discount) / nullif(sum(s.charge), 0), 1) as effective_discount_pct
from scans s, shippers c
where c.shipper_id = s.shipper_id and s.scan_type = 'DELIVERED' and s.scanned_at::date between '{{from}}'::date and '{{now}}'::date
group by 1
order by 1;
