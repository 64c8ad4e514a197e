-- requests_by_status 10 grafana
SELECT
  floor(extract(epoch from requested_at)/{{step}})*{{step}} AS "time",
  status AS metric,
  count(*) AS "requests"
FROM trips
WHERE requested_at BETWEEN '{{from}}' AND '{{now}}' AND city_id IN ({{city_list}})
GROUP BY 1, 2
ORDER BY 1, 2;

-- marketplace_health 10 grafana
SELECT
  count(*) AS "Requests",
  100.0 * count(*) FILTER (WHERE status = 'completed') / NULLIF(count(*), 0) AS "Completed %",
  100.0 * count(*) FILTER (WHERE status LIKE '%canceled') / NULLIF(count(*), 0) AS "Canceled %",
  100.0 * count(*) FILTER (WHERE driver_id IS NULL) / NULLIF(count(*), 0) AS "Unfulfilled %",
  avg(extract(epoch from accepted_at - requested_at)) FILTER (WHERE accepted_at >= requested_at) AS "Time to match"
FROM trips
WHERE requested_at BETWEEN '{{from}}' AND '{{now}}' AND vertical = '{{vertical}}';

-- pickup_wait_percentiles 8 grafana
SELECT
  floor(extract(epoch from requested_at)/{{step}})*{{step}} AS "time",
  percentile_cont(0.5) WITHIN GROUP (ORDER BY extract(epoch from picked_up_at - accepted_at)) AS "p50",
  percentile_cont(0.9) WITHIN GROUP (ORDER BY extract(epoch from picked_up_at - accepted_at)) AS "p90",
  percentile_cont(0.99) WITHIN GROUP (ORDER BY extract(epoch from picked_up_at - accepted_at)) AS "p99"
FROM trips
WHERE requested_at BETWEEN '{{from}}' AND '{{now}}' AND picked_up_at IS NOT NULL AND vertical = '{{vertical}}'
GROUP BY 1
ORDER BY 1;

-- surge_by_city 7 grafana
SELECT
  date_bin('{{step}} seconds', t.requested_at, TIMESTAMPTZ '2020-01-01') AS "time",
  c.name AS metric,
  avg(t.surge_multiplier) AS "surge"
FROM trips t
JOIN cities c ON c.city_id = t.city_id
WHERE t.requested_at BETWEEN '{{from}}' AND '{{now}}' AND t.city_id IN ({{city_list}})
GROUP BY 1, 2
ORDER BY 1, 2;

-- demand_against_last_week 6 grafana
SELECT floor(extract(epoch from requested_at)/{{step}})*{{step}} AS "time", 'current' AS metric, count(*) AS value
FROM trips
WHERE requested_at BETWEEN '{{from}}' AND '{{now}}' AND city_id IN ({{city_list}})
GROUP BY 1
UNION ALL
SELECT floor(extract(epoch from requested_at + interval '7 days')/{{step}})*{{step}}, 'last week', count(*)
FROM trips
WHERE requested_at BETWEEN '{{from}}'::timestamptz - interval '7 days' AND '{{now}}'::timestamptz - interval '7 days'
  AND city_id IN ({{city_list}})
GROUP BY 1
ORDER BY 1, 2;

-- demand_map 5 grafana
SELECT
  round(pickup_lat::numeric, 2) AS latitude,
  round(pickup_lng::numeric, 2) AS longitude,
  count(*) AS requests,
  avg((status = 'no_driver')::int) AS unfulfilled
FROM trips
WHERE requested_at BETWEEN '{{from}}' AND '{{now}}' AND city_id = {{city}}
GROUP BY 1, 2
ORDER BY 3 DESC, 1, 2
LIMIT 1000;

-- late_pickups_of_tag 5 grafana
SELECT
  floor(extract(epoch from picked_up_at)/{{step}})*{{step}} AS "time",
  avg(CASE WHEN picked_up_at > accepted_at + (quoted_eta_seconds + {{late_seconds}}) * interval '1 second' THEN 100.0 ELSE 0 END) AS "late %",
  avg(abs(extract(epoch from picked_up_at - accepted_at) - quoted_eta_seconds)) AS "ETA error"
FROM trips
WHERE picked_up_at BETWEEN '{{from}}' AND '{{now}}' AND '{{tag}}' = ANY(tags)
GROUP BY 1
ORDER BY 1;

-- cancel_reasons 7 grafana
SELECT status, coalesce(cancel_reason, 'not given') AS reason, count(*) AS cancellations
FROM trips
WHERE requested_at BETWEEN '{{from}}' AND '{{now}}'
  AND status IN ('rider_canceled', 'driver_canceled') AND city_id IN ({{city_list}})
GROUP BY 1, 2
ORDER BY 3 DESC, 1, 2;

-- open_trips_by_age 4 grafana
SELECT
  product,
  count(*) AS "open",
  count(*) FILTER (WHERE '{{now}}'::timestamptz - picked_up_at > interval '2 hours') AS "stuck over 2 h",
  round(avg(extract(epoch from '{{now}}'::timestamptz - requested_at)) / 60, 1) AS "mean age (min)"
FROM trips
WHERE status = 'in_progress' AND city_id IN ({{city_list}})
GROUP BY product
ORDER BY 2 DESC, 1;

-- payment_declines 4 grafana
SELECT
  floor(extract(epoch from dropped_off_at)/{{step}})*{{step}} AS "time",
  context->>'decline_code' AS metric,
  count(*) AS declines
FROM trips
WHERE dropped_off_at BETWEEN '{{from}}' AND '{{now}}' AND payment_status = 'failed' AND context ? 'decline_code'
GROUP BY 1, 2
ORDER BY 1, 2;

-- latest_bad_ratings 4 grafana
SELECT
  requested_at AS "time", trip_id, product, rating, fare, left(feedback, 80) AS feedback, array_to_string(tags, ', ') AS tags,
  date_trunc('minute', '{{now}}'::timestamptz - requested_at) AS ago
FROM trips
WHERE requested_at BETWEEN '{{from}}' AND '{{now}}' AND rating <= 2 AND city_id IN ({{city_list}})
ORDER BY requested_at DESC, trip_id DESC
LIMIT 50;

-- gross_bookings_trend 10 metabase
SELECT DATE_TRUNC('{{grain}}', "public"."trips"."requested_at") AS "requested_at", "public"."trips"."vertical" AS "vertical",
  SUM("public"."trips"."fare") AS "sum"
FROM "public"."trips"
WHERE ("public"."trips"."status" = 'completed')
  AND ("public"."trips"."requested_at" >= timestamp with time zone '{{from}}')
  AND ("public"."trips"."requested_at" < timestamp with time zone '{{now}}')
GROUP BY DATE_TRUNC('{{grain}}', "public"."trips"."requested_at"), "public"."trips"."vertical"
ORDER BY DATE_TRUNC('{{grain}}', "public"."trips"."requested_at") ASC, "public"."trips"."vertical" ASC;

-- active_riders 7 metabase
SELECT count(distinct "public"."trips"."rider_id") AS "count"
FROM "public"."trips"
WHERE ("public"."trips"."status" = 'completed') AND ("public"."trips"."vertical" = '{{vertical}}')
  AND ("public"."trips"."requested_at" >= timestamp with time zone '{{from}}')
  AND ("public"."trips"."requested_at" < timestamp with time zone '{{now}}');

-- payment_mix 6 metabase
SELECT "public"."trips"."payment_method" AS "payment_method", COUNT(*) AS "count", SUM("public"."trips"."fare") AS "sum"
FROM "public"."trips"
LEFT JOIN "public"."cities" AS "cities__via__city_id" ON "public"."trips"."city_id" = "cities__via__city_id"."city_id"
WHERE ("cities__via__city_id"."country" IN ({{countries}})) AND ("public"."trips"."fare" IS NOT NULL)
  AND (("public"."trips"."payment_status" <> 'failed') OR ("public"."trips"."payment_status" IS NULL))
  AND ("public"."trips"."requested_at" >= timestamp with time zone '{{from}}')
  AND ("public"."trips"."requested_at" < timestamp with time zone '{{now}}')
GROUP BY "public"."trips"."payment_method"
ORDER BY "count" DESC, "public"."trips"."payment_method" ASC;

-- distance_histogram 4 metabase
SELECT FLOOR(("public"."trips"."distance_km" / 2.5)) * 2.5 AS "distance_km", COUNT(*) AS "count", AVG("public"."trips"."fare") AS "avg"
FROM "public"."trips"
WHERE ("public"."trips"."distance_km" BETWEEN 0 AND 60) AND ("public"."trips"."vertical" = '{{vertical}}')
GROUP BY FLOOR(("public"."trips"."distance_km" / 2.5)) * 2.5
ORDER BY FLOOR(("public"."trips"."distance_km" / 2.5)) * 2.5 ASC;

-- feedback_mentions 4 metabase
SELECT CAST("public"."trips"."requested_at" AS date) AS "requested_at", COUNT(*) AS "count", AVG("public"."trips"."rating") AS "avg"
FROM "public"."trips"
WHERE (LOWER("public"."trips"."feedback") LIKE '%{{keyword}}%')
  AND ("public"."trips"."requested_at" >= CAST(timestamp with time zone '{{from}}' AS date))
  AND ("public"."trips"."requested_at" < CAST((timestamp with time zone '{{now}}' + INTERVAL '1 day') AS date))
GROUP BY CAST("public"."trips"."requested_at" AS date)
ORDER BY CAST("public"."trips"."requested_at" AS date) ASC;

-- top_merchants 6 metabase
SELECT "public"."trips"."merchant_name" AS "merchant_name", COUNT(*) AS "count", SUM("public"."trips"."fare") AS "sum",
  AVG("public"."trips"."rating") AS "avg",
  CAST(SUM(CASE WHEN "public"."trips"."refund" > 0 THEN 1 ELSE 0.0 END) AS float) / NULLIF(COUNT(*), 0) AS "Refund rate"
FROM "public"."trips"
WHERE (("public"."trips"."product" = 'food') OR ("public"."trips"."product" = 'grocery'))
  AND ("public"."trips"."status" = 'completed') AND ("public"."trips"."fare" > 0)
  AND ("public"."trips"."requested_at" >= timestamp with time zone '{{from}}')
  AND ("public"."trips"."requested_at" < timestamp with time zone '{{now}}')
GROUP BY "public"."trips"."merchant_name"
ORDER BY "sum" DESC, "public"."trips"."merchant_name" ASC
LIMIT 25;

-- tipping_on_large_fares 4 metabase
SELECT "source"."product" AS "product", "source"."is_member" AS "is_member", AVG("source"."Tip share") AS "avg", COUNT(*) AS "count"
FROM (
  SELECT "public"."trips"."product" AS "product", "public"."trips"."is_member" AS "is_member", "public"."trips"."fare" AS "fare",
    "public"."trips"."requested_at" AS "requested_at",
    CAST(COALESCE("public"."trips"."tip", 0) AS float) / NULLIF("public"."trips"."fare", 0) AS "Tip share"
  FROM "public"."trips"
) AS "source"
WHERE ("source"."fare" >= {{min_fare}})
  AND ("source"."requested_at" >= timestamp with time zone '{{from}}') AND ("source"."requested_at" < timestamp with time zone '{{now}}')
GROUP BY "source"."product", "source"."is_member"
ORDER BY "source"."product" ASC, "source"."is_member" ASC;

-- distance_by_powertrain 3 metabase
SELECT DATE_TRUNC('month', "public"."trips"."dropped_off_at") AS "dropped_off_at", "Drivers"."powertrain" AS "Drivers__powertrain",
  SUM("public"."trips"."distance_km") AS "sum"
FROM "public"."trips"
LEFT JOIN "public"."drivers" AS "Drivers" ON "public"."trips"."driver_id" = "Drivers"."driver_id"
WHERE "public"."trips"."status" = 'completed'
GROUP BY DATE_TRUNC('month', "public"."trips"."dropped_off_at"), "Drivers"."powertrain"
ORDER BY DATE_TRUNC('month', "public"."trips"."dropped_off_at") ASC, "Drivers"."powertrain" ASC;

-- city_scorecard 9 looker
SELECT
    cities."region" AS "cities.region",
    cities."name" AS "cities.name",
    COUNT(*) AS "trips.requests",
    COUNT(CASE WHEN (trips."status" = 'completed') THEN 1 ELSE NULL END) AS "trips.completed",
    COALESCE(SUM(trips."fare"), 0) AS "trips.gross_bookings",
    COALESCE(SUM(trips."fare" - COALESCE(trips."driver_payout", 0) - COALESCE(trips."discount", 0) - COALESCE(trips."refund", 0)), 0)
      / NULLIF(COALESCE(SUM(trips."fare"), 0), 0) AS "trips.take_rate",
    AVG(trips."rating") AS "trips.average_rating"
FROM public.trips AS trips
LEFT JOIN public.cities AS cities ON trips."city_id" = cities."city_id"
WHERE ((trips."requested_at") >= (TIMESTAMP '{{from}}') AND (trips."requested_at") < (TIMESTAMP '{{now}}'))
GROUP BY 1, 2
ORDER BY 5 DESC, 2
FETCH NEXT 500 ROWS ONLY;

-- headline_against_previous_period 9 looker
SELECT
    CASE WHEN trips."requested_at" >= TIMESTAMP '{{from}}' THEN 'This period' ELSE 'Previous period' END AS "trips.period",
    COUNT(*) AS "trips.count",
    COALESCE(SUM(trips."fare"), 0) AS "trips.gross_bookings",
    COALESCE(SUM(trips."driver_payout"), 0) AS "trips.driver_payouts",
    AVG(trips."fare") AS "trips.average_fare",
    COALESCE(SUM(CASE WHEN trips."is_member" THEN trips."fare" ELSE NULL END), 0) AS "trips.member_bookings"
FROM public.trips AS trips
WHERE ((trips."requested_at") >= (TIMESTAMP '{{previous}}') AND (trips."requested_at") < (TIMESTAMP '{{now}}'))
  AND (trips."status") = 'completed' AND (trips."vertical") = '{{vertical}}'
GROUP BY 1
ORDER BY 1 DESC
FETCH NEXT 500 ROWS ONLY;

-- weekly_active_drivers 6 looker
SELECT
    (TO_CHAR(DATE_TRUNC('week', (trips."requested_at")::timestamptz AT TIME ZONE 'America/New_York'), 'YYYY-MM-DD')) AS "trips.requested_week",
    COUNT(DISTINCT trips."driver_id") AS "trips.active_drivers",
    COUNT(*) AS "trips.count"
FROM public.trips AS trips
LEFT JOIN public.cities AS cities ON trips."city_id" = cities."city_id"
WHERE ((trips."requested_at") >= (TIMESTAMP '{{from}}') AND (trips."requested_at") < (TIMESTAMP '{{now}}'))
  AND (trips."status") = 'completed' AND (cities."country") IN ({{countries}})
GROUP BY (DATE_TRUNC('week', (trips."requested_at")::timestamptz AT TIME ZONE 'America/New_York'))
ORDER BY 1 DESC
FETCH NEXT 500 ROWS ONLY;

-- earnings_by_driver_tenure 4 looker
SELECT
    drivers."tier" AS "drivers.tier",
    CASE
      WHEN (DATE(TIMESTAMP '{{now}}') - drivers."onboarded_on") < 365 THEN '0: under 1 year'
      WHEN (DATE(TIMESTAMP '{{now}}') - drivers."onboarded_on") < 1095 THEN '1: 1 to 3 years'
      ELSE '2: 3 years or more'
    END AS "drivers.tenure_tier",
    COUNT(*) AS "trips.count",
    COALESCE(SUM(trips."driver_payout" + COALESCE(trips."tip", 0)), 0)
      / NULLIF(COALESCE(SUM(EXTRACT(EPOCH FROM (trips."dropped_off_at" - trips."accepted_at")) / 3600.0), 0), 0) AS "trips.earnings_per_engaged_hour"
FROM public.trips AS trips
INNER JOIN public.drivers AS drivers ON trips."driver_id" = drivers."driver_id"
WHERE ((trips."dropped_off_at") >= (TIMESTAMP '{{from}}') AND (trips."dropped_off_at") < (TIMESTAMP '{{now}}'))
GROUP BY 1, 2
ORDER BY 1, 2
FETCH NEXT 500 ROWS ONLY;

-- receivables_aging 4 looker
SELECT
    CASE
      WHEN EXTRACT(DAY FROM TIMESTAMP '{{now}}' - trips."dropped_off_at") < 7 THEN '00 to 06 days'
      WHEN EXTRACT(DAY FROM TIMESTAMP '{{now}}' - trips."dropped_off_at") < 30 THEN '07 to 29 days'
      WHEN EXTRACT(DAY FROM TIMESTAMP '{{now}}' - trips."dropped_off_at") < 90 THEN '30 to 89 days'
      ELSE '90 days or more'
    END AS "trips.days_outstanding_tier",
    trips."payment_status" AS "trips.payment_status",
    COUNT(*) AS "trips.count",
    COALESCE(SUM(trips."fare" - COALESCE(trips."discount", 0)), 0) AS "trips.amount_due"
FROM public.trips AS trips
WHERE (trips."payment_status") IN ('failed', 'pending') AND (trips."payment_method") <> 'cash'
GROUP BY 1, 2
ORDER BY 1, 2
FETCH NEXT 500 ROWS ONLY;

-- business_accounts_pivot 3 looker
SELECT * FROM (
  SELECT *, DENSE_RANK() OVER (ORDER BY z__row_total DESC, "trips.business_account_id") AS z___pivot_row_rank,
    DENSE_RANK() OVER (ORDER BY "trips.product" NULLS LAST) AS z__pivot_col_rank
  FROM (
    SELECT *, SUM("trips.gross_bookings") OVER (PARTITION BY "trips.business_account_id") AS z__row_total
    FROM (
      SELECT
          trips."business_account_id" AS "trips.business_account_id",
          trips."product" AS "trips.product",
          COALESCE(SUM(trips."fare"), 0) AS "trips.gross_bookings"
      FROM public.trips AS trips
      WHERE ((trips."requested_at") >= (DATE_TRUNC('day', TIMESTAMP '{{from}}')) AND (trips."requested_at") < (DATE_TRUNC('day', TIMESTAMP '{{now}}')))
        AND NOT (trips."business_account_id" IS NULL)
      GROUP BY 1, 2
    ) ww
  ) xx
) zz
WHERE z__pivot_col_rank <= 50 AND z___pivot_row_rank <= 30
ORDER BY z___pivot_row_rank, z__pivot_col_rank;

-- trips_by_product 10 superset
SELECT DATE_TRUNC('{{grain}}', requested_at) AS requested_at, product AS product, COUNT(*) AS count, AVG(fare) AS "AVG(fare)"
FROM public.trips
WHERE requested_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND requested_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND status IN ('completed')
GROUP BY DATE_TRUNC('{{grain}}', requested_at), product
ORDER BY count DESC, 1, 2
LIMIT 10000;

-- request_funnel 8 superset
SELECT COUNT(*) AS "Requested", COUNT(accepted_at) AS "Accepted", COUNT(picked_up_at) AS "Picked up",
  COUNT(dropped_off_at) AS "Completed", COUNT(rating) AS "Rated", COUNT(tip) AS "Tipped"
FROM public.trips
WHERE requested_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND requested_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND vertical IN ('{{vertical}}') AND city_id IN ({{city_list}})
LIMIT 50000;

-- completion_of_top_app_versions 4 superset
SELECT DATE_TRUNC('{{grain}}', requested_at) AS requested_at, context #>> '{app,version}' AS app_version,
  SUM(CASE WHEN status = 'completed' THEN 1 ELSE 0 END) * 1.0 / COUNT(*) AS completion_rate
FROM public.trips
JOIN (
  SELECT context #>> '{app,version}' AS app_version__, COUNT(*) AS mme_inner__
  FROM public.trips
  WHERE requested_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US')
    AND requested_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
    AND (context @> '{"app": {"platform": "{{platform}}"} }')
  GROUP BY context #>> '{app,version}'
  ORDER BY mme_inner__ DESC, app_version__
  LIMIT 5
) AS series_limit ON context #>> '{app,version}' = app_version__
WHERE requested_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND requested_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND (context @> '{"app": {"platform": "{{platform}}"} }')
GROUP BY DATE_TRUNC('{{grain}}', requested_at), context #>> '{app,version}'
ORDER BY 1, 2
LIMIT 10000;

-- promo_campaigns 5 superset
SELECT substring(promo_code from '^[A-Z]+') AS campaign, COUNT(*) AS redemptions, SUM(discount) AS "SUM(discount)",
  SUM(fare) / NULLIF(SUM(discount), 0) AS "Bookings per promo dollar",
  AVG(CASE WHEN requested_at::date - rider_signup_date <= 30 THEN 1 ELSE 0 END) AS "New rider share"
FROM public.trips
WHERE requested_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND requested_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND promo_code IS NOT NULL AND status = 'completed'
GROUP BY substring(promo_code from '^[A-Z]+')
ORDER BY redemptions DESC, campaign
LIMIT 100;

-- local_hour_heatmap 6 superset
SELECT to_char(local_time, 'ID Dy') AS weekday, EXTRACT(HOUR FROM local_time) AS hour_of_day, COUNT(*) AS count
FROM (
  SELECT t.*, c.country, t.requested_at AT TIME ZONE c.timezone AS local_time
  FROM trips t
  JOIN cities c USING (city_id)
) AS virtual_table
WHERE requested_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND requested_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND country IN ({{countries}}) AND vertical IN ('{{vertical}}')
GROUP BY to_char(local_time, 'ID Dy'), EXTRACT(HOUR FROM local_time)
ORDER BY 1, 2
LIMIT 10000;

-- top_routes 5 superset
SELECT pickup_zone_id AS pickup_zone_id, dropoff_zone_id AS dropoff_zone_id, COUNT(*) AS count,
  AVG(distance_km) AS "AVG(distance_km)", SUM(fare) / NULLIF(SUM(distance_km), 0) AS "Fare per km"
FROM public.trips
WHERE requested_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND requested_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND city_id = {{city}} AND vertical = 'rides' AND status = 'completed' AND (pickup_zone_id <> dropoff_zone_id)
GROUP BY pickup_zone_id, dropoff_zone_id
ORDER BY count DESC, 1, 2
LIMIT 50;

-- signup_cohorts 4 hand
with activity as (
  select date_trunc('month', rider_signup_date)::date as cohort,
         age(date_trunc('month', requested_at), date_trunc('month', rider_signup_date)) as tenure,
         fare
  from trips
  where status = 'completed'
    and rider_signup_date >= date_trunc('month', timestamptz '{{now}}') - interval '5 months'
), cells as (
  select cohort, (extract(year from tenure) * 12 + extract(month from tenure))::int as month_number,
         count(*) as completed, sum(fare) as bookings
  from activity
  group by 1, 2
)
select cohort, month_number, completed, bookings,
       round(100 * bookings / nullif(first_value(bookings) over (partition by cohort order by month_number), 0), 1) as pct_of_first_month
from cells
order by 1, 2;

-- daily_bookings_smoothed 7 hand
with days as (
  select generate_series(date_trunc('day', timestamptz '{{now}}') - interval '59 days', timestamptz '{{now}}', interval '1 day')::date as day
), daily as (
  select requested_at::date as day, sum(fare) as bookings
  from trips
  where requested_at >= date_trunc('day', timestamptz '{{now}}') - interval '59 days'
    and status = 'completed' and city_id in ({{city_list}})
  group by 1
)
select day, coalesce(bookings, 0) as bookings,
       avg(coalesce(bookings, 0)) over (order by day rows between 6 preceding and current row) as avg_7d,
       bookings / nullif(lag(bookings, 7) over (order by day), 0) - 1 as week_over_week,
       sum(bookings) over (partition by date_trunc('month', day) order by day) as month_to_date
from days
left join daily using (day)
order by day;

-- city_movers 5 hand
with cur as (
  select city_id, count(*) as completed
  from trips
  where status = 'completed' and requested_at >= '{{from}}' and requested_at < '{{now}}'
  group by 1
), prev as (
  select city_id, count(*) as completed
  from trips
  where status = 'completed' and requested_at >= '{{previous}}' and requested_at < '{{from}}'
  group by 1
)
select c.name, cur.completed, prev.completed as completed_before,
       round(100.0 * (cur.completed - prev.completed) / nullif(prev.completed, 0), 1) as growth_pct,
       rank() over (partition by c.region order by cur.completed desc) as rank_in_region
from cur
left join prev on prev.city_id = cur.city_id
join cities c on c.city_id = cur.city_id
order by growth_pct desc nulls last, c.name;

-- delivery_promise 6 hand
with deliveries as (
  select product, tags @> array['batched'] as batched, extract(epoch from dropped_off_at - requested_at) / 60 as minutes
  from trips
  where vertical = 'delivery' and dropped_off_at > requested_at and requested_at >= '{{from}}'
    and city_id in (select city_id from cities where country in ({{countries}}))
)
select product, batched, count(*) as orders,
       percentile_cont(0.5) within group (order by minutes) as median_minutes,
       percentile_cont(0.95) within group (order by minutes) as p95_minutes,
       round(100.0 * count(*) filter (where minutes <= {{promise_minutes}}) / count(*), 2) as on_time_pct
from deliveries
group by 1, 2
order by 1, 2;

-- tip_experiment 4 hand
select context->'experiments'->>'upfront_tip' as arm,
       context->'app'->>'platform' as platform,
       count(*) as completed,
       avg((tip is not null)::int) as tip_rate,
       avg(coalesce(tip, 0)) as tip_per_trip,
       stddev(coalesce(tip, 0)) as tip_stddev
from trips
where requested_at between '{{from}}' and '{{now}}' and status = 'completed' and context->'experiments' ? 'upfront_tip'
group by 1, 2
order by 2, 1;

-- quality_by_tag 4 hand
select tag, count(*) as requests, round(avg(fare), 2) as avg_fare, round(avg(rating), 2) as avg_rating,
       sum(refund) / nullif(sum(fare), 0) as refunded_share
from trips, unnest(tags) as tag
where requested_at >= '{{from}}' and requested_at < '{{now}}' and vertical = '{{vertical}}'
group by tag
order by requests desc, tag;

-- complaint_themes 4 hand
select case
         when feedback ~* 'unsafe|accident|speeding|texting|drunk' then 'safety'
         when feedback ~* 'overcharg|refund|longer route' then 'price'
         when feedback ~* 'missing|cold|spill|damaged|wrong door' then 'order quality'
         when feedback ~* 'late|tarde|waited [0-9]+ min' then 'lateness'
         when feedback ilike '%rude%' or feedback ilike '%dirty%' then 'service'
         else 'other'
       end as theme,
       count(*) as complaints,
       round(100.0 * count(*) / sum(count(*)) over (), 1) as pct,
       coalesce(sum(refund), 0) as refunded
from trips
where rating <= 3 and feedback is not null and requested_at >= '{{from}}'
group by 1
order by 2 desc, 1;

-- conversion_by_surge_and_eta 5 hand
select case when surge_multiplier = 1 then '1.0' when surge_multiplier < 1.5 then '1.1-1.4'
            when surge_multiplier < 2 then '1.5-1.9' else '2.0+' end as surge,
       width_bucket(quoted_eta_seconds, 0, 900, 5) as eta_bucket,
       count(*) as requests,
       count(*) filter (where status = 'completed')::float / nullif(count(*), 0) as completion_rate,
       count(*) filter (where status = 'rider_canceled')::float / nullif(count(*), 0) as rider_cancel_rate
from trips
where vertical = 'rides' and requested_at >= '{{from}}' and requested_at < '{{now}}'
group by rollup (1, 2)
order by 1 nulls last, 2 nulls last;

-- fleets_canceling_above_average 3 hand
with accepted as (
  select d.fleet_partner, t.rating, (t.status = 'driver_canceled')::int as canceled
  from trips t
  join drivers d on d.driver_id = t.driver_id
  where t.requested_at >= '{{from}}' and t.requested_at < '{{now}}'
)
select fleet_partner, count(*) as accepted_trips, sum(canceled) as cancellations, avg(canceled) as cancel_rate, avg(rating) as avg_rating
from accepted
where fleet_partner is not null
group by fleet_partner
having count(*) >= 1000 and avg(canceled) > (select avg(canceled) from accepted)
order by cancellations desc, fleet_partner
limit 20;
