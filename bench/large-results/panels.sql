-- riders 1 hand
SELECT count(DISTINCT rider_id) FROM trips
WHERE status = 'completed' AND requested_at >= '{{from}}' AND requested_at < '{{now}}';

-- weekly_riders 1 hand
SELECT date_trunc('week', requested_at), count(*), count(DISTINCT rider_id) FROM trips
WHERE requested_at >= '{{from}}' AND requested_at < '{{now}}' GROUP BY 1 ORDER BY 1;

-- receipts 1 hand
SELECT count(DISTINCT receipt) FROM trips WHERE requested_at >= '{{from}}' AND requested_at < '{{now}}';

-- repeated_receipts 1 hand
SELECT receipt, count(*), min(status) FROM trips WHERE requested_at >= '{{from}}' AND requested_at < '{{now}}'
GROUP BY 1 HAVING count(*) > 1 ORDER BY 2 DESC, 1 LIMIT 50;

-- lopsided_riders 1 hand
SELECT rider_id, sum(CASE WHEN vertical = 'rides' THEN fare ELSE 0 END) - sum(fare) FILTER (WHERE vertical <> 'rides') FROM trips
WHERE requested_at >= '{{from}}' AND requested_at < '{{now}}' GROUP BY 1 ORDER BY 2 DESC NULLS LAST, 1 LIMIT 10;

-- riders_by_trips 1 hand
SELECT least(trips, 10), count(*), sum(spent) FROM (
  SELECT rider_id, count(*) AS trips, sum(fare) AS spent FROM trips
  WHERE requested_at >= '{{from}}' AND requested_at < '{{now}}' GROUP BY 1) AS riders
GROUP BY 1 ORDER BY 1;
