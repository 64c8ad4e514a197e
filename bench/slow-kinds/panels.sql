-- Model-written panels on the sixth corpus's tables, one for each kind of query that once fetched every row, or a group for each value.
-- Each reads all 90 days. They were written with sight of the planner, so they are no unseen set.

-- top_networks_and_other 1 notebook
WITH top AS (SELECT network_id FROM playback_sessions WHERE started_at >= {{from}} AND watch_seconds < {{longest}} GROUP BY 1 ORDER BY sum(watch_seconds) DESC, 1 LIMIT 5)
SELECT date_trunc('week', started_at), coalesce(top.network_id::text, 'other'), count(DISTINCT account_id), sum(watch_seconds)
FROM playback_sessions LEFT JOIN top USING (network_id) WHERE started_at >= {{from}} AND watch_seconds < {{longest}}
GROUP BY 1, 2 ORDER BY 1, 2;

-- over_title_mean 1 notebook
SELECT platform, avg(watch_seconds / nullif(mean, 0))
FROM playback_sessions
JOIN (SELECT title_id, avg(watch_seconds::float8) AS mean FROM playback_sessions WHERE started_at >= {{from}} AND watch_seconds < {{longest}} GROUP BY 1) titles USING (title_id)
WHERE started_at >= {{from}} AND watch_seconds < {{longest}} GROUP BY 1 ORDER BY 1;

-- in_popular_titles 1 notebook
SELECT platform, count(*), avg(startup_ms) FROM playback_sessions
WHERE started_at >= {{from}} AND watch_seconds < {{longest}} AND title_id IN (SELECT title_id FROM playback_sessions WHERE started_at >= {{from}} AND watch_seconds < {{longest}} GROUP BY 1 HAVING count(*) > 5000)
GROUP BY 1 ORDER BY 1;

-- window_mean 1 notebook
SELECT platform, count(*) FILTER (WHERE startup_ms > 2 * mean), count(*)
FROM (SELECT platform, startup_ms, avg(startup_ms) OVER (PARTITION BY country_code) AS mean FROM playback_sessions WHERE started_at >= {{from}} AND watch_seconds < {{longest}}) plays
GROUP BY 1 ORDER BY 1;

-- window_share 1 notebook
SELECT plan, sum(share)
FROM (SELECT plan, watch_seconds::float8 / sum(watch_seconds) OVER () AS share FROM playback_sessions WHERE started_at >= {{from}} AND watch_seconds < {{longest}}) plays
GROUP BY 1 ORDER BY 1;

-- window_z_score 1 notebook
SELECT date_trunc('week', started_at), count(*)
FROM (
  SELECT started_at, (stall_seconds - avg(stall_seconds) OVER alike) / nullif(stddev(stall_seconds) OVER alike, 0) AS z
  FROM playback_sessions WHERE started_at >= {{from}} AND watch_seconds < {{longest}} WINDOW alike AS (PARTITION BY platform)
) plays
WHERE z > 3 GROUP BY 1 ORDER BY 1;

-- deciles 1 notebook
SELECT decile, count(*), min(watch_seconds), max(watch_seconds), avg(watch_seconds)
FROM (SELECT watch_seconds, ntile(10) OVER (ORDER BY watch_seconds) AS decile FROM playback_sessions WHERE started_at >= {{from}} AND watch_seconds < {{longest}}) plays
GROUP BY 1 ORDER BY 1;

-- slowest_tenth 1 notebook
SELECT platform, count(*), avg(watch_seconds)
FROM (
  SELECT platform, watch_seconds, percent_rank() OVER (PARTITION BY platform ORDER BY startup_ms) AS place
  FROM playback_sessions WHERE started_at >= {{from}} AND watch_seconds < {{longest}} AND startup_ms IS NOT NULL
) plays
WHERE place > 0.9 GROUP BY 1 ORDER BY 1;

-- stalls_cumulative 1 notebook
SELECT DISTINCT stall_count, cume_dist() OVER (ORDER BY stall_count) FROM playback_sessions WHERE started_at >= {{from}} AND watch_seconds < {{longest}} ORDER BY 1;

-- correlated_mean 1 notebook
SELECT platform, count(*) FROM playback_sessions play
WHERE started_at >= {{from}} AND watch_seconds < {{longest}} AND watch_seconds > (SELECT avg(watch_seconds) FROM playback_sessions WHERE started_at >= {{from}} AND watch_seconds < {{longest}} AND country_code = play.country_code)
GROUP BY 1 ORDER BY 1;

-- rolling_week 1 notebook
SELECT day, count(DISTINCT account_id)
FROM generate_series(timestamptz '2026-11-01', timestamptz '2026-11-30', interval '1 day') day
JOIN playback_sessions ON started_at >= day - interval '6 days' AND started_at < day + interval '1 day'
WHERE started_at >= {{from}} AND watch_seconds < {{longest}} GROUP BY 1 ORDER BY 1;

-- rolling_four_weeks 1 notebook
SELECT day::date, count(DISTINCT account_id) FILTER (WHERE started_at >= day), count(DISTINCT account_id)
FROM generate_series(timestamptz '2026-11-01', timestamptz '2026-11-30', interval '1 day') day
LEFT JOIN playback_sessions ON started_at >= day - interval '27 days' AND started_at < day + interval '1 day' AND started_at >= {{from}} AND watch_seconds < {{longest}}
GROUP BY 1 ORDER BY 1;

-- days_without_gaps 1 notebook
SELECT day, count(DISTINCT title_id), percentile_cont(0.9) WITHIN GROUP (ORDER BY startup_ms), count(session_id)
FROM generate_series(timestamptz '2026-09-01', timestamptz '2026-12-02', interval '1 day') day
LEFT JOIN playback_sessions ON date_trunc('day', started_at) = day AND started_at >= {{from}} AND watch_seconds < {{longest}}
GROUP BY 1 ORDER BY 1;

-- median_of_each_market 1 notebook
SELECT country_name,
  (SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY startup_ms) FROM playback_sessions WHERE started_at >= {{from}} AND watch_seconds < {{longest}} AND country_code = markets.country_code)
FROM markets ORDER BY 1;

-- histogram_without_gaps 1 notebook
SELECT low, count(session_id)
FROM generate_series(0, 95, 5) low LEFT JOIN playback_sessions ON stall_seconds >= low AND stall_seconds < low + 5 AND started_at >= {{from}} AND watch_seconds < {{longest}}
GROUP BY 1 ORDER BY 1;

-- latest_release_by_day 1 notebook
SELECT latest.genre, count(*), sum(watch_seconds)
FROM playback_sessions
LEFT JOIN LATERAL (SELECT genre FROM titles WHERE released_on <= started_at::date ORDER BY released_on DESC, title_id LIMIT 1) latest ON true
WHERE started_at >= {{from}} AND watch_seconds < {{longest}} GROUP BY 1 ORDER BY 1;

-- regions_and_total 1 notebook
SELECT name, count(*), sum(revenue_usd)
FROM (
  SELECT region AS name, revenue_usd FROM playback_sessions JOIN markets USING (country_code) WHERE started_at >= {{from}} AND watch_seconds < {{longest}}
  UNION ALL SELECT 'all', revenue_usd FROM playback_sessions WHERE started_at >= {{from}} AND watch_seconds < {{longest}}
) plays
GROUP BY 1 ORDER BY 1;

-- joined_to_itself 1 notebook
SELECT platform, count(*), avg(stalled.share)
FROM playback_sessions
JOIN (SELECT session_id, stall_seconds / (watch_seconds + 1) AS share FROM playback_sessions WHERE stall_count > 0) stalled USING (session_id)
WHERE started_at >= {{from}} AND watch_seconds < {{longest}} GROUP BY 1 ORDER BY 1;
