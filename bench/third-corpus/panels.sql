-- starts 10 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", platform AS metric, count(*) AS starts
FROM plays WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND cdn IN ({{cdns}}) GROUP BY 1, 2 ORDER BY 1, 2;

-- failure_rate 9 grafana
SELECT 100.0 * count(error_code) / NULLIF(count(*), 0) AS "Start failures %"
FROM plays WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND platform = '{{platform}}';

-- startup_percentiles 8 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time",
  percentile_cont(0.5) WITHIN GROUP (ORDER BY startup_ms) AS p50, percentile_cont(0.95) WITHIN GROUP (ORDER BY startup_ms) AS p95,
  percentile_cont(0.99) WITHIN GROUP (ORDER BY startup_ms) AS p99
FROM plays WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND cdn IN ({{cdns}}) GROUP BY 1 ORDER BY 1;

-- rebuffer_ratio 8 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", cdn AS metric,
  sum(rebuffer_ms)::float / NULLIF(sum(watch_seconds * 1000.0 + rebuffer_ms), 0) AS ratio
FROM plays WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND country = '{{country}}' GROUP BY 1, 2 ORDER BY 1, 2;

-- startup_heatmap 4 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", power(2, ceil(ln(startup_ms) / ln(2.001))) AS le, count(*) AS plays
FROM plays WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND startup_ms > 0 AND platform = '{{platform}}' GROUP BY 1, 2 ORDER BY 1, 2;

-- worst_networks 5 grafana
SELECT 'AS' || asn AS network, count(*) AS plays, count(DISTINCT viewer_id) AS viewers, avg(bitrate_kbps) / 1000 AS mbps,
  count(*) FILTER (WHERE startup_ms > {{slow_ms}}) AS slow
FROM plays WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND asn IS NOT NULL GROUP BY asn ORDER BY slow DESC, asn LIMIT 20;

-- recent_errors 5 grafana
SELECT started_at AS "time", play_id, error_code, app_version, session_id, context->'player'->>'codec' AS codec
FROM plays WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND error_code IS NOT NULL AND platform ~ '^({{platform}})$'
ORDER BY started_at DESC, play_id DESC LIMIT 100;

-- errors_by_release 4 grafana
SELECT split_part(app_version, '.', 1) || '.' || split_part(app_version, '.', 2) AS release, split_part(error_code, '-', 1) AS family,
  count(*) AS errors, count(DISTINCT session_id) AS sessions
FROM plays WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND error_code <> '' AND cdn IN ({{cdns}}) GROUP BY 1, 2 ORDER BY 3 DESC, 1, 2 LIMIT 25;

-- codec_bitrate 4 grafana
SELECT floor(extract(epoch from started_at)/{{step}})*{{step}} AS "time", context->'player'->>'codec' AS metric, avg(bitrate_kbps) AS kbps
FROM plays WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND (context->'player'->>'hdr')::boolean IS NOT TRUE AND country = '{{country}}'
GROUP BY 1, 2 ORDER BY 1, 2;

-- concurrent_streams 3 grafana
WITH edges AS (
  SELECT date_trunc('hour', started_at) AS t, 1 AS delta FROM plays
  WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND ended_at IS NOT NULL AND cdn IN ({{cdns}})
  UNION ALL
  SELECT date_trunc('hour', ended_at), -1 FROM plays WHERE started_at BETWEEN '{{from}}' AND '{{now}}' AND ended_at IS NOT NULL AND cdn IN ({{cdns}}))
SELECT t AS "time", sum(sum(delta)) OVER (ORDER BY t) AS streams FROM edges GROUP BY t ORDER BY t;

-- version_variable 3 grafana
SELECT DISTINCT app_version FROM plays WHERE platform = '{{platform}}' ORDER BY 1;

-- hours_watched 9 superset
SELECT DATE_TRUNC('{{grain}}', started_at) AS started_at, plan AS plan, SUM(watch_seconds) / 3600.0 AS "Hours"
FROM public.plays
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND country IN ('{{country}}')
GROUP BY DATE_TRUNC('{{grain}}', started_at), plan ORDER BY "Hours" DESC, 1, 2 LIMIT 10000;

-- active_viewers 8 superset
SELECT DATE_TRUNC('{{grain}}', started_at) AS started_at, COUNT(DISTINCT viewer_id) AS "COUNT_DISTINCT(viewer_id)"
FROM public.plays
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND watch_seconds >= {{seconds}}
GROUP BY DATE_TRUNC('{{grain}}', started_at) LIMIT 50000;

-- top_title_series 5 superset
SELECT DATE_TRUNC('{{grain}}', started_at) AS started_at, title_id AS title_id, COUNT(*) AS count
FROM public.plays
JOIN (SELECT title_id AS title_id__, COUNT(*) AS mme_inner__ FROM public.plays
      WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
        AND plan = '{{plan}}' GROUP BY title_id ORDER BY mme_inner__ DESC, title_id LIMIT 8) AS series_limit ON title_id = title_id__
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND plan = '{{plan}}'
GROUP BY DATE_TRUNC('{{grain}}', started_at), title_id ORDER BY count DESC, 1, 2 LIMIT 10000;

-- completion_by_genre 6 superset
SELECT genre AS genre, kind AS kind, AVG(completion) AS "AVG(completion)", SUM(CASE WHEN completion >= 0.9 THEN 1 ELSE 0 END) AS finished
FROM (SELECT p.*, t.genre, t.kind, LEAST(p.watch_seconds / (t.runtime_minutes * 60.0), 1) AS completion
      FROM plays p LEFT JOIN titles t ON t.title_id = p.title_id) AS virtual_table
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND platform IN ('{{platform}}')
GROUP BY genre, kind ORDER BY "AVG(completion)" DESC, 1, 2 LIMIT 1000;

-- search_cloud 4 superset
SELECT lower(trim(search_query)) AS term, COUNT(*) AS count
FROM public.plays
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND search_query IS NOT NULL AND country = '{{country}}'
GROUP BY lower(trim(search_query)) ORDER BY count DESC, term LIMIT 100;

-- prime_time 4 superset
SELECT EXTRACT(isodow FROM started_at AT TIME ZONE '{{zone}}') AS weekday, EXTRACT(hour FROM started_at AT TIME ZONE '{{zone}}') AS local_hour,
  SUM(watch_seconds) AS "SUM(watch_seconds)"
FROM public.plays
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND NOT autoplay
GROUP BY 1, 2 LIMIT 10000;

-- discovery_sources 5 superset
SELECT COALESCE(context ->> 'source', 'unknown') AS source, COUNT(*) AS count, AVG((context ->> 'position')::int) AS "Mean position"
FROM public.plays
WHERE started_at >= TO_TIMESTAMP('{{from}}', 'YYYY-MM-DD HH24:MI:SS.US') AND started_at < TO_TIMESTAMP('{{now}}', 'YYYY-MM-DD HH24:MI:SS.US')
  AND plan IN ('{{plan}}')
GROUP BY COALESCE(context ->> 'source', 'unknown') ORDER BY count DESC, 1 LIMIT 100;

-- title_leaderboard 7 looker
SELECT titles."name" AS "titles.name", titles."studio" AS "titles.studio", COUNT(DISTINCT plays."viewer_id") AS "plays.viewers",
  COALESCE(SUM(plays."watch_seconds" / 3600.0), 0) AS "plays.hours"
FROM public.plays AS plays LEFT JOIN public.titles AS titles ON plays."title_id" = titles."title_id"
WHERE ((plays."started_at") >= (TIMESTAMP '{{from}}') AND (plays."started_at") < (TIMESTAMP '{{now}}')) AND (titles."genre") = '{{genre}}'
GROUP BY 1, 2 ORDER BY 3 DESC, 1 FETCH NEXT 50 ROWS ONLY;

-- studio_royalties 5 looker
SELECT (TO_CHAR(DATE_TRUNC('month', plays."started_at"), 'YYYY-MM')) AS "plays.started_month", titles."studio" AS "titles.studio",
  COALESCE(SUM(plays."watch_seconds" * titles."hourly_royalty"), 0) / 3600 AS "plays.royalty", COALESCE(SUM(plays."ad_revenue"), 0) AS "plays.ad_revenue"
FROM public.plays AS plays INNER JOIN public.titles AS titles ON plays."title_id" = titles."title_id"
WHERE ((plays."started_at") >= (TIMESTAMP '{{from}}') AND (plays."started_at") < (TIMESTAMP '{{now}}'))
  AND (NOT (titles."original") OR (titles."original") IS NULL) AND (plays."watch_seconds") >= {{seconds}}
GROUP BY (DATE_TRUNC('month', plays."started_at")), 2 ORDER BY 3 DESC, 1, 2 FETCH NEXT 500 ROWS ONLY;

-- watch_tiers 5 looker
SELECT CASE WHEN plays."watch_seconds" < 60 THEN '0' WHEN plays."watch_seconds" >= 60 AND plays."watch_seconds" < 600 THEN '1'
            WHEN plays."watch_seconds" >= 600 AND plays."watch_seconds" < 1800 THEN '2' WHEN plays."watch_seconds" >= 1800 THEN '3' ELSE '4' END AS "plays.tier__sort_",
  (CASE WHEN plays."autoplay" THEN 'Yes' ELSE 'No' END) AS "plays.autoplay", COUNT(*) AS "plays.count",
  COUNT(DISTINCT CASE WHEN (plays."plan" = '{{plan}}') THEN plays."viewer_id" ELSE NULL END) AS "plays.plan_viewers"
FROM public.plays AS plays
WHERE ((plays."started_at") >= (TIMESTAMP '{{from}}') AND (plays."started_at") < (TIMESTAMP '{{now}}'))
GROUP BY 1, 2 ORDER BY 1, 2 FETCH NEXT 500 ROWS ONLY;

-- platform_pivot 3 looker
SELECT * FROM (
  SELECT *, DENSE_RANK() OVER (ORDER BY z___min_rank) AS z___pivot_row_rank FROM (
    SELECT *, MIN(z___rank) OVER (PARTITION BY "plays.started_date") AS z___min_rank FROM (
      SELECT *, RANK() OVER (ORDER BY "plays.started_date" DESC, z__pivot_col_rank) AS z___rank FROM (
        SELECT *, DENSE_RANK() OVER (ORDER BY "plays.platform" NULLS LAST) AS z__pivot_col_rank FROM (
          SELECT plays."platform" AS "plays.platform", (DATE(plays."started_at" AT TIME ZONE '{{zone}}')) AS "plays.started_date",
            COUNT(*) AS "plays.count", AVG(plays."ad_revenue") AS "plays.average_ad_revenue"
          FROM public.plays AS plays
          WHERE ((plays."started_at") >= (TIMESTAMP '{{from}}') AND (plays."started_at") < (TIMESTAMP '{{now}}')) AND (plays."country") = '{{country}}'
          GROUP BY 1, 2) ww) bb WHERE z__pivot_col_rank <= 16384) aa) xx) zz
WHERE z__pivot_col_rank <= 50 AND z___pivot_row_rank <= 500 ORDER BY z___pivot_row_rank, z__pivot_col_rank;

-- period_over_period 6 looker
SELECT CASE WHEN plays."started_at" >= TIMESTAMP '{{from}}' THEN 'This period' ELSE 'Last period' END AS "plays.period",
  COUNT(*) AS "plays.count", COUNT(DISTINCT plays."session_id") AS "plays.sessions", COALESCE(SUM(plays."ad_revenue"), 0) AS "plays.ad_revenue"
FROM public.plays AS plays
WHERE plays."started_at" >= TIMESTAMP '{{previous}}' AND plays."started_at" < TIMESTAMP '{{now}}' AND (UPPER(plays."platform") = UPPER('{{platform}}'))
GROUP BY 1 ORDER BY 1 FETCH NEXT 500 ROWS ONLY;

-- review_count 10 metabase
SELECT COUNT(*) AS "count" FROM "public"."reviews"
WHERE ("public"."reviews"."created_at" >= timestamp with time zone '{{from}}') AND ("public"."reviews"."created_at" < timestamp with time zone '{{now}}')
  AND ("public"."reviews"."locale" = '{{locale}}') AND (("public"."reviews"."status" <> 'rejected') OR ("public"."reviews"."status" IS NULL));

-- weekly_stars 8 metabase
SELECT CAST((DATE_TRUNC('week', CAST(("public"."reviews"."created_at" + INTERVAL '1 day') AS timestamp)) + INTERVAL '-1 day') AS date) AS "created_at",
  AVG("public"."reviews"."stars") AS "avg", STDDEV_POP("public"."reviews"."stars") AS "stddev"
FROM "public"."reviews" WHERE "public"."reviews"."title_id" = {{title}} GROUP BY 1 ORDER BY 1 ASC;

-- mentions 7 metabase
SELECT CAST("public"."reviews"."created_at" AS date) AS "created_at", COUNT(*) AS "count" FROM "public"."reviews"
WHERE (LOWER("public"."reviews"."body") LIKE '%{{word}}%')
  AND ("public"."reviews"."created_at" >= timestamp with time zone '{{from}}') AND ("public"."reviews"."created_at" < timestamp with time zone '{{now}}')
GROUP BY CAST("public"."reviews"."created_at" AS date) ORDER BY CAST("public"."reviews"."created_at" AS date) ASC;

-- toxicity_bins 5 metabase
SELECT FLOOR(("public"."reviews"."toxicity" / 0.125)) * 0.125 AS "toxicity", "public"."reviews"."status" AS "status", COUNT(*) AS "count"
FROM "public"."reviews" WHERE "public"."reviews"."locale" = '{{locale}}'
GROUP BY FLOOR(("public"."reviews"."toxicity" / 0.125)) * 0.125, "public"."reviews"."status" ORDER BY 1 ASC, 2 ASC;

-- genre_sentiment 6 metabase
SELECT "titles__via__title_id"."genre" AS "titles__via__title_id__genre", COUNT(*) AS "count",
  CAST(SUM(CASE WHEN "public"."reviews"."stars" >= 4 THEN 1 ELSE 0.0 END) AS float) / NULLIF(COUNT(*), 0) AS "Share positive"
FROM "public"."reviews" LEFT JOIN "public"."titles" AS "titles__via__title_id" ON "public"."reviews"."title_id" = "titles__via__title_id"."title_id"
WHERE ("public"."reviews"."created_at" >= timestamp with time zone '{{from}}') AND ("public"."reviews"."created_at" < timestamp with time zone '{{now}}')
  AND ("public"."reviews"."spoiler" = FALSE)
GROUP BY "titles__via__title_id"."genre" ORDER BY "count" DESC, "titles__via__title_id"."genre" ASC;

-- moderation_delay 5 metabase
SELECT "source"."moderator" AS "moderator", COUNT(*) AS "count", PERCENTILE_CONT(0.5) WITHIN GROUP (ORDER BY "source"."Minutes") AS "median",
  MAX("source"."Minutes") AS "max"
FROM (SELECT "public"."reviews"."moderator" AS "moderator", "public"."reviews"."created_at" AS "created_at",
        CAST(extract(epoch from "public"."reviews"."moderated_at") - extract(epoch from "public"."reviews"."created_at") AS float) / 60 AS "Minutes"
      FROM "public"."reviews") AS "source"
WHERE ("source"."moderator" <> 'auto') AND ("source"."created_at" >= timestamp with time zone '{{from}}')
  AND ("source"."created_at" < timestamp with time zone '{{now}}')
GROUP BY "source"."moderator" ORDER BY "count" DESC, "source"."moderator" ASC LIMIT 30;

-- toxic_domains 4 metabase
SELECT "source"."Domain" AS "Domain", COUNT(*) AS "count", count(distinct "source"."author_email") AS "count_2"
FROM (SELECT "public"."reviews"."author_email" AS "author_email", "public"."reviews"."toxicity" AS "toxicity",
        substring("public"."reviews"."author_email" FROM '@(.+)$') AS "Domain" FROM "public"."reviews") AS "source"
WHERE "source"."toxicity" > {{toxicity}} GROUP BY "source"."Domain" ORDER BY "count" DESC, "source"."Domain" ASC LIMIT 20;

-- moderation_queue 6 metabase
SELECT "public"."reviews"."review_id" AS "review_id", "public"."reviews"."created_at" AS "created_at", "public"."reviews"."author_email" AS "author_email",
  "public"."reviews"."helpful_votes" AS "helpful_votes", SUBSTRING("public"."reviews"."body", 1, 120) AS "body"
FROM "public"."reviews"
WHERE (("public"."reviews"."status" = 'pending') OR ("public"."reviews"."status" = 'escalated')) AND ("public"."reviews"."toxicity" >= {{toxicity}})
  AND ("public"."reviews"."locale" = '{{locale}}')
ORDER BY "public"."reviews"."helpful_votes" DESC, "public"."reviews"."review_id" ASC LIMIT 200;

-- review_length 4 metabase
SELECT "public"."reviews"."stars" AS "stars", AVG(LENGTH("public"."reviews"."body")) AS "avg", SUM("public"."reviews"."helpful_votes") AS "sum",
  SUM(CASE WHEN "public"."reviews"."body" LIKE '%http%' THEN 1 ELSE 0 END) AS "With links"
FROM "public"."reviews"
WHERE ("public"."reviews"."created_at" >= timestamp with time zone '{{from}}') AND ("public"."reviews"."created_at" < timestamp with time zone '{{now}}')
GROUP BY "public"."reviews"."stars" ORDER BY "public"."reviews"."stars" ASC;

-- experiment_readout 6 hand
select context->>'experiment' as arm, count(*) as plays, avg(watch_seconds) as mean_seconds,
  1.96 * stddev_samp(watch_seconds) / sqrt(count(*)) as margin, avg((watch_seconds >= {{seconds}})::int) as take_rate,
  corr(startup_ms, watch_seconds) as startup_effect
from plays where started_at >= '{{from}}' and started_at < '{{now}}' and context ? 'experiment' and platform = '{{platform}}' group by 1 order by 1;

-- label_trends 5 hand
select label, count(*) as reviews, round(avg(stars), 2) as stars, round(100.0 * count(*) / sum(count(*)) over (), 1) as share
from reviews cross join lateral unnest(string_to_array(labels, ',')) as l (label)
where created_at >= '{{from}}' and created_at < '{{now}}' and locale = '{{locale}}' group by label order by reviews desc, label;

-- top_titles_by_country 5 hand
with ranked as (
  select p.country, t.name, sum(p.watch_seconds) / 3600 as hours,
    row_number() over (partition by p.country order by sum(p.watch_seconds) desc, t.name) as place
  from plays p join titles t using (title_id)
  where p.started_at >= '{{from}}' and p.started_at < '{{now}}' and p.country is not null and p.plan = '{{plan}}' group by 1, 2)
select country, place, name, hours from ranked where place <= 3 order by country, place;

-- watched_against_rated 4 hand
with watched as (
  select title_id, count(*) as plays from plays where started_at >= '{{from}}' and started_at < '{{now}}' and watch_seconds >= {{seconds}} group by 1),
rated as (
  select title_id, avg(stars) as stars, count(*) as reviews from reviews
  where created_at >= '{{from}}' and created_at < '{{now}}' and status = 'published' group by 1)
select t.name, w.plays, r.reviews, round(r.stars, 2) as stars
from watched w join rated r using (title_id) join titles t using (title_id) where t.genre = '{{genre}}' order by w.plays desc, t.name limit 40;

-- viewing_days 2 hand
select days, count(*) as viewers, avg(seconds) / 3600 as hours
from (select viewer_id, count(distinct started_at::date) as days, sum(watch_seconds) as seconds
      from plays where started_at >= '{{from}}' and started_at < '{{now}}' and plan = '{{plan}}' group by viewer_id) v
group by days order by days;

-- quality_rollup 4 hand
select coalesce(cdn, 'all') as network, coalesce(platform, 'all') as device, count(*) as plays,
  round(100.0 * count(*) filter (where rebuffer_ms > 0.01 * watch_seconds * 1000 or startup_ms > {{slow_ms}}) / count(*), 2) as poor_percent,
  avg(extract(epoch from ended_at - started_at)) as mean_seconds
from plays where started_at >= '{{from}}' and started_at < '{{now}}' group by rollup (cdn, platform) order by 1, 2;

-- complaints_daily 4 hand
with daily as (
  select created_at::date as day, count(*) as reviews, count(*) filter (where body ~* '({{word}}|out of sync|cancel)') as complaints
  from reviews where created_at >= '{{from}}' and created_at < '{{now}}' and stars <= 2 group by 1)
select day, reviews, complaints, avg(complaints) over (order by day rows between 6 preceding and current row) as weekly_mean,
  complaints - lag(complaints) over (order by day) as change
from daily order by day;

-- catalog_age 3 hand
select case when p.started_at::date - t.released < 180 then 'new' when p.started_at::date - t.released < 1825 then 'recent' else 'library' end as age,
  t.original, count(*) as plays, count(distinct p.title_id) as titles, percentile_disc(0.5) within group (order by p.watch_seconds) as median_seconds
from plays p join titles t on t.title_id = p.title_id
where p.started_at >= '{{from}}' and p.started_at < '{{now}}' and p.country = '{{country}}' group by 1, 2 order by 1, 2;
