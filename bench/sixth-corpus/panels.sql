-- Forty model-written panels on playback sessions. Each begins with its name, weight and style.

-- Quality: Grafana, and the on-call engineers' own queries.

-- play_attempts 10 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", count(*) AS "attempts"
FROM playback_sessions
WHERE started_at BETWEEN {{from}} AND {{now}} AND platform IN ({{platforms}})
GROUP BY 1
ORDER BY 1;

-- start_failure_rate 9 grafana
SELECT 100.0 * count(*) FILTER (WHERE startup_ms IS NULL AND error_code IS NOT NULL) / NULLIF(count(*), 0) AS "Start failures",
  100.0 * count(*) FILTER (WHERE startup_ms IS NULL AND error_code IS NULL) / NULLIF(count(*), 0) AS "Exits before start"
FROM playback_sessions
WHERE started_at BETWEEN {{from}} AND {{now}} AND platform IN ({{platforms}});

-- rebuffering_by_cdn 10 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", split_part(edge_host, '.', 2) AS metric,
  100 * sum(stall_seconds) / NULLIF(sum(watch_seconds + stall_seconds), 0) AS value
FROM playback_sessions
WHERE started_at BETWEEN {{from}} AND {{now}} AND platform IN ({{platforms}})
GROUP BY 1, 2
ORDER BY 1, 2;

-- startup_percentiles 9 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time",
  percentile_cont(0.5) WITHIN GROUP (ORDER BY startup_ms) AS "p50",
  percentile_cont(0.95) WITHIN GROUP (ORDER BY startup_ms) AS "p95",
  percentile_cont(0.99) WITHIN GROUP (ORDER BY startup_ms) AS "p99"
FROM playback_sessions
WHERE started_at BETWEEN {{from}} AND {{now}} AND platform IN ({{platforms}}) AND startup_ms IS NOT NULL
GROUP BY 1
ORDER BY 1;

-- errors_by_family 7 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", substring(error_code from '^[A-Z]+') AS metric, count(*) AS value
FROM playback_sessions
WHERE started_at BETWEEN {{from}} AND {{now}} AND error_code IS NOT NULL AND error_code !~ '^AUTH_'
GROUP BY 1, 2
ORDER BY 1, 2;

-- bitrate_heatmap 5 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", least(bitrate_kbps / 1000, 12) * 1000 AS bucket, count(*) AS plays
FROM playback_sessions
WHERE started_at BETWEEN {{from}} AND {{now}} AND country_code = {{country}} AND bitrate_kbps > 0
GROUP BY 1, 2
ORDER BY 1, 2;

-- worst_edges 5 grafana
SELECT edge_host AS "Edge", count(*) AS "Plays", round(avg(startup_ms)) AS "Startup",
  round(100.0 * avg((stall_count > 0)::int), 2) AS "Stalled %", count(error_code) AS "Errors"
FROM playback_sessions
WHERE started_at BETWEEN {{from}} AND {{now}} AND edge_host LIKE '%.{{cdn}}.example'
GROUP BY edge_host
HAVING count(*) >= 20
ORDER BY "Stalled %" DESC, edge_host
LIMIT 15;

-- startup_apdex 6 grafana
SELECT platform, sum(CASE WHEN startup_ms <= {{slow_ms}} THEN 1 WHEN startup_ms <= 4 * {{slow_ms}} THEN 0.5 ELSE 0 END) / count(*) AS apdex
FROM playback_sessions
WHERE started_at BETWEEN {{from}} AND {{now}} AND stream_type <> 'trailer'
GROUP BY platform
ORDER BY platform;

-- isp_league 5 grafana
SELECT n.isp_name AS "ISP", n.access_type AS "Access", count(*) AS "Plays",
  sum(s.bitrate_kbps::bigint * s.watch_seconds) / NULLIF(sum(s.watch_seconds), 0) / 1000 AS "Mbps",
  3600.0 * sum(s.stall_count) / NULLIF(sum(s.watch_seconds), 0) AS "Stalls per hour"
FROM playback_sessions s
JOIN networks n ON n.network_id = s.network_id
WHERE s.started_at BETWEEN {{from}} AND {{now}} AND s.country_code = {{country}}
GROUP BY 1, 2
ORDER BY 3 DESC, 1, 2
LIMIT 20;

-- latest_failures 3 grafana
SELECT started_at AS "time", session_id, platform || ' ' || app_version AS client, edge_host, error_code, context ->> 'source' AS source
FROM playback_sessions
WHERE started_at BETWEEN {{from}} AND {{now}} AND error_code IS NOT NULL AND platform IN ({{platforms}})
ORDER BY started_at DESC, session_id
LIMIT 100;

-- live_health 4 grafana
SELECT date_bin('{{step}} seconds', started_at, TIMESTAMPTZ '2000-01-01') AS "time",
  count(DISTINCT account_id) AS "viewers", avg(startup_ms) AS "mean startup", max(startup_ms) AS "worst startup"
FROM playback_sessions
WHERE started_at BETWEEN {{from}} AND {{now}} AND stream_type = 'live'
GROUP BY 1
ORDER BY 1;

-- release_regressions 4 oncall
with releases as (
    select platform, app_version, count(*) as plays, count(error_code) as errors
    from playback_sessions
    where started_at >= {{from}} and started_at < {{now}}
    group by 1, 2
)
select platform, app_version, plays, round(100.0 * errors / plays, 2) as error_pct,
       round(100.0 * sum(errors) over p / sum(plays) over p, 2) as platform_error_pct,
       round(100.0 * plays / sum(plays) over p, 1) as adoption_pct
from releases
window p as (partition by platform)
order by platform, string_to_array(app_version, '.')::int[] desc;

-- error_budget 3 oncall
with hourly as (
    select date_trunc('hour', started_at) as hr, count(*) as total,
           count(*) filter (where error_code is not null or startup_ms > {{slow_ms}}) as bad
    from playback_sessions
    where started_at >= {{from}} and started_at < {{now}} and country_code = {{country}}
    group by 1
)
select g.hr, coalesce(h.bad, 0) as bad,
       1 - sum(h.bad) over (order by g.hr) / nullif(0.05 * sum(h.total) over (), 0) as budget_left
from generate_series(date_trunc('hour', {{from}}), {{now}}, interval '1 hour') as g(hr)
left join hourly h on h.hr = g.hr
order by g.hr;

-- who_has_the_slow_tail 2 oncall
select coalesce(n.access_type, 'unknown') as access_type, split_part(s.edge_host, '.', 2) as cdn,
       count(*) as slow_starts, avg(s.watch_seconds) as avg_watch_seconds
from playback_sessions s
left join networks n using (network_id)
where started_at >= {{from}} and started_at < {{now}}
  and s.startup_ms > (select percentile_cont(0.95) within group (order by startup_ms)
                      from playback_sessions
                      where started_at >= {{previous}} and started_at < {{from}})
group by 1, 2
order by slow_starts desc, 1, 2;

-- Product: Metabase, and queries pinned from notebooks.

-- hours_watched 10 metabase
SELECT DATE_TRUNC('{{grain}}', "public"."playback_sessions"."started_at") AS "started_at",
  "public"."playback_sessions"."stream_type" AS "stream_type",
  CAST(SUM("public"."playback_sessions"."watch_seconds") AS DOUBLE PRECISION) / 3600.0 AS "Hours"
FROM "public"."playback_sessions"
WHERE ("public"."playback_sessions"."started_at" >= {{from}}) AND ("public"."playback_sessions"."started_at" < {{now}})
  AND ("public"."playback_sessions"."plan" IN ({{plans}}))
GROUP BY DATE_TRUNC('{{grain}}', "public"."playback_sessions"."started_at"), "public"."playback_sessions"."stream_type"
ORDER BY DATE_TRUNC('{{grain}}', "public"."playback_sessions"."started_at") ASC, "public"."playback_sessions"."stream_type" ASC;

-- daily_viewers 9 metabase
SELECT CAST("public"."playback_sessions"."started_at" AS date) AS "started_at", count(distinct "public"."playback_sessions"."account_id") AS "count"
FROM "public"."playback_sessions"
WHERE ("public"."playback_sessions"."started_at" >= {{from}}) AND ("public"."playback_sessions"."started_at" < {{now}})
  AND ("public"."playback_sessions"."watch_seconds" >= {{min_watch}})
GROUP BY CAST("public"."playback_sessions"."started_at" AS date)
ORDER BY CAST("public"."playback_sessions"."started_at" AS date) ASC;

-- qualified_plays 8 metabase
SELECT COUNT(*) AS "count"
FROM "public"."playback_sessions"
WHERE ("public"."playback_sessions"."started_at" >= {{from}}) AND ("public"."playback_sessions"."started_at" < {{now}})
  AND ("public"."playback_sessions"."watch_seconds" >= {{min_watch}}) AND ("public"."playback_sessions"."country_code" = {{country}})
  AND (("public"."playback_sessions"."stream_type" <> 'trailer') OR ("public"."playback_sessions"."stream_type" IS NULL));

-- top_titles 9 metabase
SELECT "Titles"."title_name" AS "Titles__title_name", COUNT(*) AS "count", SUM("public"."playback_sessions"."watch_seconds") AS "sum"
FROM "public"."playback_sessions"
LEFT JOIN "public"."titles" AS "Titles" ON "public"."playback_sessions"."title_id" = "Titles"."title_id"
WHERE ("public"."playback_sessions"."started_at" >= {{from}}) AND ("public"."playback_sessions"."started_at" < {{now}})
  AND ("public"."playback_sessions"."country_code" = {{country}})
GROUP BY "Titles"."title_name"
ORDER BY "sum" DESC, "Titles"."title_name" ASC
LIMIT 10;

-- completion_by_genre 6 metabase
SELECT "source"."genre" AS "genre", "source"."is_original" AS "is_original",
  CAST(SUM(CASE WHEN "source"."Progress" >= 0.9 THEN 1 ELSE 0.0 END) AS DOUBLE PRECISION) / NULLIF(COUNT(*), 0) AS "Completed"
FROM (SELECT "public"."playback_sessions"."started_at" AS "started_at", "public"."playback_sessions"."stream_type" AS "stream_type",
    "Titles"."genre" AS "genre", "Titles"."is_original" AS "is_original",
    CAST("public"."playback_sessions"."watch_seconds" AS DOUBLE PRECISION) / NULLIF("Titles"."runtime_seconds", 0) AS "Progress"
  FROM "public"."playback_sessions"
  LEFT JOIN "public"."titles" AS "Titles" ON "public"."playback_sessions"."title_id" = "Titles"."title_id") AS "source"
WHERE ("source"."started_at" >= {{from}}) AND ("source"."started_at" < {{now}}) AND ("source"."stream_type" = 'vod')
GROUP BY "source"."genre", "source"."is_original"
ORDER BY "source"."genre" ASC, "source"."is_original" ASC;

-- discovery_sources 7 metabase
SELECT ("public"."playback_sessions"."context" #>> array['source']::text[])::text AS "context → source", COUNT(*) AS "count",
  AVG("public"."playback_sessions"."watch_seconds") AS "avg"
FROM "public"."playback_sessions"
WHERE ("public"."playback_sessions"."started_at" >= {{from}}) AND ("public"."playback_sessions"."started_at" < {{now}})
  AND ("public"."playback_sessions"."platform" IN ({{platforms}}))
GROUP BY "context → source"
ORDER BY "count" DESC, "context → source" ASC;

-- franchise_trend 4 metabase
SELECT DATE_TRUNC('{{grain}}', "public"."playback_sessions"."started_at") AS "started_at", COUNT(*) AS "count",
  PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY "public"."playback_sessions"."watch_seconds") AS "median"
FROM "public"."playback_sessions"
LEFT JOIN "public"."titles" AS "Titles" ON "public"."playback_sessions"."title_id" = "Titles"."title_id"
WHERE ("public"."playback_sessions"."started_at" >= {{from}}) AND ("public"."playback_sessions"."started_at" < {{now}})
  AND (LOWER("Titles"."title_name") LIKE '%{{search}}%')
GROUP BY DATE_TRUNC('{{grain}}', "public"."playback_sessions"."started_at")
ORDER BY DATE_TRUNC('{{grain}}', "public"."playback_sessions"."started_at") ASC;

-- local_prime_time 4 notebook
select extract(isodow from s.started_at at time zone m.time_zone) as weekday,
       extract(hour from s.started_at at time zone m.time_zone) as local_hour,
       sum(s.watch_seconds) / 3600.0 as hours
from playback_sessions s
join markets m using (country_code)
where started_at >= {{from}} and started_at < {{now}} and m.region = {{region}}
group by 1, 2
order by 1, 2;

-- experiment_readout 5 notebook
select split_part(e.tag, ':', 2) as arm, count(*) as plays, avg(watch_seconds) / 60 as avg_minutes,
       stddev_samp(watch_seconds) / 60 as sd_minutes, avg(case when stall_count > 0 then 1.0 else 0 end) as stalled_share
from playback_sessions s
cross join lateral unnest(s.experiments) as e(tag)
where started_at >= {{from}} and started_at < {{now}} and e.tag like '{{experiment}}:%'
group by 1
order by 1;

-- searches_that_play 3 notebook
select lower(trim(context ->> 'query')) as search_term, count(*) as plays,
       avg((watch_seconds >= {{min_watch}})::int) as stuck_with_it, avg((context -> 'subs' is not null)::int) as subtitled
from playback_sessions
where started_at >= {{from}} and started_at < {{now}} and context @> '{"source": "search"}'
group by 1
order by plays desc, search_term
limit 25;

-- trending_by_genre 4 notebook
with plays as (
    select title_id, count(*) filter (where started_at >= {{from}}) as this_period,
           count(*) filter (where started_at < {{from}}) as last_period
    from playback_sessions
    where started_at >= {{previous}} and started_at < {{now}} and stream_type <> 'trailer'
    group by title_id
), ranked as (
    select t.genre, t.title_name, p.this_period, p.last_period,
           row_number() over (partition by t.genre order by p.this_period - p.last_period desc, t.title_id) as place
    from plays p
    join titles t on t.title_id = p.title_id
)
select * from ranked where place <= 3 order by genre, place;

-- signup_cohorts 3 notebook
select to_char(signed_up_on, 'YYYY-MM') as cohort, (started_at::date - signed_up_on) / 7 as weeks_in,
       count(distinct account_id) as viewers, sum(watch_seconds) / 3600.0 / count(distinct account_id) as hours_per_viewer
from playback_sessions
where started_at >= {{from}} and started_at < {{now}} and signed_up_on >= {{now}} - interval '6 months'
group by 1, 2
order by 1, 2;

-- returning_viewers 2 notebook
with earlier as (
    select distinct account_id, plan from playback_sessions
    where started_at >= {{previous}} and started_at < {{from}} and account_id is not null
), later as (
    select distinct account_id from playback_sessions
    where started_at >= {{from}} and started_at < {{now}}
)
select e.plan, count(*) as viewers, round(100.0 * count(l.account_id) / count(*), 1) as returned_pct
from earlier e
left join later l on l.account_id = e.account_id
group by 1
order by 1;

-- Revenue: Superset, Looker, and the finance team's own queries.

-- revenue_trend 10 superset
SELECT DATE_TRUNC('{{grain}}', started_at) AS started_at, sum(revenue_usd) AS "SUM(revenue_usd)"
FROM public.playback_sessions
WHERE started_at >= {{from}} AND started_at < {{now}}
GROUP BY DATE_TRUNC('{{grain}}', started_at)
ORDER BY "SUM(revenue_usd)" DESC
LIMIT 10000;

-- ecpm_by_platform 8 superset
SELECT platform AS platform, plan AS plan, sum(ads_shown) AS "Impressions", 1000 * SUM(revenue_usd) / NULLIF(SUM(ads_shown), 0) AS "eCPM"
FROM public.playback_sessions
WHERE started_at >= {{from}} AND started_at < {{now}} AND plan IN ('free', 'ads') AND (stream_type NOT IN ('rental', 'trailer'))
GROUP BY platform, plan
ORDER BY "Impressions" DESC
LIMIT 1000;

-- revenue_map 6 superset
SELECT country_code AS country_code, sum(revenue_usd) AS "SUM(revenue_usd)"
FROM public.playback_sessions
WHERE started_at >= {{from}} AND started_at < {{now}} AND country_code IS NOT NULL AND platform IN ({{platforms}})
GROUP BY country_code
LIMIT 50000;

-- ad_load_in_top_markets 5 superset
SELECT DATE_TRUNC('{{grain}}', started_at) AS started_at, country_code AS country_code,
       SUM(ads_shown) * 3600.0 / NULLIF(SUM(watch_seconds), 0) AS "Ads per hour"
FROM public.playback_sessions
JOIN (SELECT country_code AS country_code__, sum(ads_shown) AS mme_inner__
      FROM public.playback_sessions
      WHERE started_at >= {{from}} AND started_at < {{now}} AND plan IN ('free', 'ads')
      GROUP BY country_code
      ORDER BY mme_inner__ DESC
      LIMIT 5) AS series_limit ON country_code = country_code__
WHERE started_at >= {{from}} AND started_at < {{now}} AND plan IN ('free', 'ads')
GROUP BY DATE_TRUNC('{{grain}}', started_at), country_code
ORDER BY "Ads per hour" DESC
LIMIT 10000;

-- home_row_value 4 superset
SELECT placement AS placement, COUNT(*) AS count, AVG(revenue) AS "AVG(revenue)"
FROM (SELECT started_at, platform, coalesce(revenue_usd, 0) AS revenue,
             CASE WHEN (context ->> 'row')::int = 1 THEN 'Hero' WHEN (context ->> 'row')::int <= 5 THEN 'Rows 2-5' ELSE 'Below the fold' END AS placement
      FROM playback_sessions
      WHERE context ->> 'source' = 'home') AS virtual_table
WHERE started_at >= {{from}} AND started_at < {{now}} AND platform IN ({{platforms}})
GROUP BY placement
ORDER BY count DESC
LIMIT 100;

-- revenue_tiles 9 looker
SELECT
    COALESCE(SUM(CASE WHEN (playback_sessions."stream_type" = 'rental') THEN playback_sessions."revenue_usd" ELSE NULL END), 0) AS "playback_sessions.rental_revenue",
    COALESCE(SUM(CASE WHEN (playback_sessions."ads_shown" > 0) THEN playback_sessions."revenue_usd" ELSE NULL END), 0) AS "playback_sessions.ad_revenue",
    COUNT(CASE WHEN (playback_sessions."revenue_usd" > 0) THEN 1 ELSE NULL END) AS "playback_sessions.monetized_plays"
FROM public.playback_sessions AS playback_sessions
WHERE ((playback_sessions."started_at") >= ({{from}}) AND (playback_sessions."started_at") < ({{now}}))
FETCH NEXT 1 ROWS ONLY;

-- net_rentals_by_market 6 looker
SELECT
    (DATE(playback_sessions."started_at" AT TIME ZONE 'America/Los_Angeles')) AS "playback_sessions.started_date",
    markets."country_name" AS "markets.country_name",
    COUNT(*) AS "playback_sessions.count",
    COALESCE(SUM(playback_sessions."revenue_usd" / (1 + markets."tax_rate")), 0) AS "playback_sessions.net_revenue"
FROM public.playback_sessions AS playback_sessions
LEFT JOIN public.markets AS markets ON (playback_sessions."country_code") = (markets."country_code")
WHERE ((playback_sessions."started_at") >= ({{from}}) AND (playback_sessions."started_at") < ({{now}}))
    AND (playback_sessions."stream_type") = 'rental' AND (markets."region") = {{region}}
GROUP BY 1, 2
ORDER BY 1 DESC, 2
FETCH NEXT 500 ROWS ONLY;

-- studio_royalties 6 looker
SELECT
    titles."studio" AS "titles.studio",
    COALESCE(SUM(playback_sessions."watch_seconds" / 3600.0 * titles."royalty_per_hour"), 0) AS "playback_sessions.royalties",
    COUNT(DISTINCT titles."title_id") AS "titles.count"
FROM public.playback_sessions AS playback_sessions
LEFT JOIN public.titles AS titles ON (playback_sessions."title_id") = (titles."title_id")
WHERE ((playback_sessions."started_at") >= ({{from}}) AND (playback_sessions."started_at") < ({{now}}))
    AND (NOT COALESCE(titles."is_original", FALSE)) AND (playback_sessions."watch_seconds") >= {{min_watch}}
GROUP BY 1
ORDER BY 2 DESC
FETCH NEXT 500 ROWS ONLY;

-- revenue_per_viewer 5 looker
SELECT
    playback_sessions."plan" AS "playback_sessions.plan",
    COUNT(DISTINCT playback_sessions."account_id") AS "playback_sessions.viewers",
    COALESCE(SUM(playback_sessions."revenue_usd"), 0) / NULLIF(COUNT(DISTINCT playback_sessions."account_id"), 0) AS "playback_sessions.arpu"
FROM public.playback_sessions AS playback_sessions
WHERE ((playback_sessions."started_at") >= ({{from}}) AND (playback_sessions."started_at") < ({{now}}))
    AND (playback_sessions."country_code") = {{country}} AND (playback_sessions."account_id") IS NOT NULL
GROUP BY 1
ORDER BY 1
FETCH NEXT 500 ROWS ONLY;

-- revenue_by_title_age 4 looker
SELECT
    (TO_CHAR(DATE_TRUNC('week', playback_sessions."started_at"), 'YYYY-MM-DD')) AS "playback_sessions.started_week",
    CASE WHEN (DATE(playback_sessions."started_at") - titles."released_on") < 180 THEN 'Below 180'
         WHEN (DATE(playback_sessions."started_at") - titles."released_on") < 730 THEN '180 to 729'
         WHEN (DATE(playback_sessions."started_at") - titles."released_on") >= 730 THEN '730 or Above'
         ELSE 'Undefined' END AS "titles.age_tier",
    COALESCE(SUM(playback_sessions."revenue_usd"), 0) AS "playback_sessions.total_revenue"
FROM public.playback_sessions AS playback_sessions
LEFT JOIN public.titles AS titles ON (playback_sessions."title_id") = (titles."title_id")
LEFT JOIN public.markets AS markets ON (playback_sessions."country_code") = (markets."country_code")
WHERE ((playback_sessions."started_at") >= ({{from}}) AND (playback_sessions."started_at") < ({{now}}))
    AND (titles."genre") = {{genre}} AND (markets."region") = {{region}}
GROUP BY 1, 2
ORDER BY 1 DESC, 2
FETCH NEXT 500 ROWS ONLY;

-- contribution_statement 4 finance
SELECT CASE WHEN GROUPING(m.region) = 1 THEN 'World' ELSE COALESCE(m.region, 'Unplaced') END AS market,
       CASE WHEN GROUPING(s.plan) = 1 THEN 'All plans' ELSE s.plan END AS tier,
       ROUND(SUM(s.revenue_usd), 2) AS revenue,
       ROUND(SUM(COALESCE(s.revenue_usd, 0) - s.watch_seconds / 3600.0 * COALESCE(t.royalty_per_hour, 0)), 2) AS after_royalties
FROM playback_sessions s
JOIN titles t ON t.title_id = s.title_id
LEFT JOIN markets m ON m.country_code = s.country_code
WHERE started_at >= {{from}} AND started_at < {{now}}
GROUP BY ROLLUP (m.region, s.plan)
ORDER BY GROUPING(m.region), 1, GROUPING(s.plan), 2;

-- revenue_pacing 5 finance
SELECT started_at::date AS day, SUM(revenue_usd) AS revenue,
       SUM(SUM(revenue_usd)) OVER (ORDER BY started_at::date) AS quarter_to_date,
       AVG(SUM(revenue_usd)) OVER (ORDER BY started_at::date ROWS 6 PRECEDING) AS seven_day_average,
       SUM(revenue_usd) / NULLIF(LAG(SUM(revenue_usd), 7) OVER (ORDER BY started_at::date), 0) - 1 AS week_on_week
FROM playback_sessions
WHERE started_at >= date_trunc('quarter', {{now}}) AND started_at < {{now}} AND plan IN ({{plans}})
GROUP BY 1
ORDER BY 1;

-- account_value_deciles 2 finance
WITH accounts AS (
    SELECT account_id, SUM(revenue_usd) AS revenue, NTILE(10) OVER (ORDER BY SUM(revenue_usd) DESC, account_id) AS decile
    FROM playback_sessions
    WHERE started_at >= {{from}} AND started_at < {{now}} AND account_id IS NOT NULL AND revenue_usd > 0
    GROUP BY account_id
)
SELECT decile, COUNT(*) AS accounts, SUM(revenue) AS revenue, SUM(revenue) / SUM(SUM(revenue)) OVER () AS share
FROM accounts
GROUP BY decile
ORDER BY decile;
