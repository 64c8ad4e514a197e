-- Model-written. Sittings over all history: an account's plays belong together until it stays away for half an hour.
WITH gaps AS (
    SELECT account_id, plan, session_id, started_at, watch_seconds,
           CASE WHEN started_at <= lag(started_at + watch_seconds * interval '1 second')
                                       OVER (PARTITION BY account_id ORDER BY started_at, session_id) + interval '30 minutes'
                THEN 0 ELSE 1 END AS opens_sitting
    FROM playback_sessions
    WHERE account_id IS NOT NULL
), accounts AS (
    SELECT account_id, plan, sum(opens_sitting) AS sittings, sum(watch_seconds) / 3600.0 AS hours
    FROM gaps
    GROUP BY 1, 2
)
SELECT plan, count(*) AS accounts, avg(sittings) AS sittings, percentile_cont(0.9) WITHIN GROUP (ORDER BY hours) AS p90_hours
FROM accounts
GROUP BY 1
ORDER BY 1;

-- The catalogue's scorecard, by title, country and week.
SELECT title_id, country_code, date_trunc('week', started_at) AS week, count(*) AS plays, count(DISTINCT account_id) AS viewers,
       sum(watch_seconds) / 3600.0 AS hours, percentile_cont(0.95) WITHIN GROUP (ORDER BY startup_ms) AS p95_startup_ms
FROM playback_sessions
GROUP BY 1, 2, 3
ORDER BY hours DESC, 1, 2, 3
LIMIT 1000;

-- Every route from a provider to an edge machine.
SELECT n.isp_name, s.edge_host, s.platform, count(*) AS plays, sum(s.stall_seconds) AS stalled,
       percentile_cont(0.5) WITHIN GROUP (ORDER BY s.bitrate_kbps) AS median_kbps
FROM playback_sessions s
JOIN networks n USING (network_id)
GROUP BY 1, 2, 3
ORDER BY stalled DESC, 1, 2, 3
LIMIT 1000;
