-- Queries that no dashboard would send, one on each line. :n is a new number each time.
SELECT count(DISTINCT other_number || :n) FROM usage_records;
SELECT subscriber_id, cell_id, sum(bytes_down + :n) FROM usage_records GROUP BY 1, 2 ORDER BY 3 DESC LIMIT 100;
SELECT count(*) FROM usage_records WHERE md5(rating::text || record_id || :n) LIKE '00%';
