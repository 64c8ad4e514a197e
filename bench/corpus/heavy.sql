-- For the stage heavy of bench/dashboards: one query a line. Each run gets a new number for :n, so that nothing is reused.
SELECT region, count(*) FROM requests WHERE md5(path || id + :n) LIKE '%abc%' GROUP BY 1;
SELECT domain, worker, count(*), sum(bytes % (:n + 2)), stddev(duration_ms) FROM requests GROUP BY 1, 2 ORDER BY 4 DESC LIMIT 10;
SELECT lang, count(DISTINCT host), percentile_cont(0.99) WITHIN GROUP (ORDER BY content_bytes + :n) FROM documents GROUP BY 1;
SELECT count(*) FROM documents WHERE (title || url_key) ~ ('[a-f]+.*' || :n);
