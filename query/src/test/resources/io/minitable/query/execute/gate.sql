-- The questions of EstimatesGate, about the tables of Shops and, from "sites" on, of Giants. They are synthetic and model-made. Add to them, but never change one
-- because of what Minitable does with it. The first column identifies a row, unless it is the only one.

-- fair: each must be answered at 10%, and be near the truth.
SELECT count(*) FROM sales WHERE region = 0;
SELECT sum(stars) FROM sales JOIN reviews USING (id) WHERE region < 2;
SELECT sum(n) FROM (SELECT count(*) AS n FROM sales GROUP BY shop) t;
SELECT avg(n) FROM (SELECT count(*) AS n FROM sales GROUP BY aisle) t;
SELECT max(n) FROM (SELECT count(*) AS n FROM sales GROUP BY region) t;
SELECT percentile_cont(0.5) WITHIN GROUP (ORDER BY n) FROM (SELECT count(*) AS n FROM sales GROUP BY aisle) t;
SELECT count(*) FROM (SELECT region FROM sales GROUP BY region) t;
SELECT count(*) FROM (SELECT brand FROM sales GROUP BY brand HAVING count(*) > 6500) t;
SELECT sum(n) FROM (SELECT count(*) AS n FROM sales GROUP BY brand ORDER BY 1 DESC LIMIT 5) t;
SELECT sum(mean * n) / sum(n) FROM (SELECT avg(score) AS mean, count(*) AS n FROM sales GROUP BY region) t;
SELECT sum(b.n) FROM (SELECT aisle, count(*) AS n FROM sales WHERE online = 0 GROUP BY 1) a
  JOIN (SELECT aisle, count(*) AS n FROM sales WHERE online = 1 GROUP BY 1) b USING (aisle);
SELECT sum(n) FROM (SELECT count(*) AS n FROM sales WHERE day < 6 GROUP BY day HAVING avg(returned) > 0.4) t;
SELECT sum(n) FROM (SELECT count(*) AS n, row_number() OVER (PARTITION BY aisle ORDER BY count(*) DESC) AS place
  FROM sales GROUP BY aisle, region) t WHERE place = 1;
SELECT EXISTS (SELECT 1 FROM sales WHERE returned = 1 AND region = 3)::int;
SELECT count(DISTINCT till) FROM sales;

-- biased: each must be refused at 10%, or be near the truth.
SELECT coalesce(sum(a.n), 0) FROM (SELECT shop, count(*) AS n FROM sales WHERE online = 0 GROUP BY 1) a
  LEFT JOIN (SELECT shop, count(*) FROM sales WHERE online = 1 GROUP BY 1) b USING (shop) WHERE b.shop IS NULL;
SELECT sum(b.n) FROM (SELECT shop, count(*) FROM sales WHERE online = 0 GROUP BY 1) a
  JOIN (SELECT shop, count(*) AS n FROM sales WHERE online = 1 GROUP BY 1) b USING (shop);
SELECT sum(n) FROM (SELECT count(*) AS n FROM sales GROUP BY shop HAVING avg(returned) > 0.5) t;
SELECT sum(n) FROM (SELECT count(*) AS n FROM sales GROUP BY shop HAVING sum(returned) > 0) t;
SELECT coalesce(sum(n), 0) FROM (SELECT count(*) AS n FROM sales GROUP BY aisle HAVING sum(fraud) > 0) t;
SELECT sum(n) FROM (SELECT count(*) AS n, row_number() OVER (PARTITION BY shop ORDER BY count(*) DESC) AS place
  FROM sales GROUP BY shop, region) t WHERE place = 1;
SELECT count(*) FROM sales WHERE shop IN (SELECT shop FROM sales GROUP BY 1 ORDER BY count(*) DESC LIMIT 300);
SELECT coalesce(sum(n), 0) FROM (SELECT count(*) AS n FROM sales GROUP BY shop HAVING count(*) > 35) t;
SELECT avg(n) FROM (SELECT count(*) AS n FROM sales GROUP BY brand) t;
SELECT avg(n) FROM (SELECT count(*) AS n FROM sales GROUP BY product) t;
SELECT max(n) FROM (SELECT count(*) AS n FROM sales GROUP BY shop) t;
SELECT count(*) FROM sales JOIN (SELECT shop, avg(score) AS mean FROM sales GROUP BY shop) t USING (shop) WHERE score > 1.5 * mean;
SELECT EXISTS (SELECT 1 FROM sales WHERE moment = 4321)::int;
SELECT moment FROM sales ORDER BY moment OFFSET 900 LIMIT 1;
SELECT count(DISTINCT moment) FROM sales CROSS JOIN calendar;
SELECT count(*) FROM claims JOIN sales ON sales.id = claims.sale;

-- intervals: each is asked at 10% with the bounds of its figure.
SELECT till, count(*) FROM sales GROUP BY 1;
SELECT till, sum(score) FROM sales GROUP BY 1;
SELECT till, avg(score) FROM sales GROUP BY 1;
SELECT till, avg(returned) FROM sales GROUP BY 1;
SELECT till, percentile_cont(0.5) WITHIN GROUP (ORDER BY price) FROM sales GROUP BY 1;
SELECT till, sum(price) FROM sales GROUP BY 1;
SELECT till, avg(price) FROM sales GROUP BY 1;
SELECT till, sum(reach) FROM sales GROUP BY 1;
SELECT till, sum(prize) FROM sales GROUP BY 1;
SELECT till % 100, avg(prize) FROM sales GROUP BY 1;
SELECT till % 100, sum(price) / sum(score) FROM sales GROUP BY 1;
SELECT till % 100, count(DISTINCT brand) FROM sales GROUP BY 1;
SELECT till % 100, sum(prize) - lag(sum(prize)) OVER (ORDER BY till % 100) FROM sales GROUP BY 1;

-- panels: each is asked under auto, of 1% and 10%, by a user who may not read the source.
SELECT count(*) FROM sales;
SELECT avg(score) FROM sales WHERE online = 1;
SELECT count(*) FROM sales WHERE fraud = 1;
SELECT region, count(*), sum(score) FROM sales GROUP BY 1;
SELECT region, avg(score), percentile_cont(0.9) WITHIN GROUP (ORDER BY score) FROM sales GROUP BY 1;
SELECT region, 100.0 * count(*) / sum(count(*)) OVER () FROM sales GROUP BY 1;
SELECT day, count(*) FROM sales WHERE day < 6 GROUP BY 1;
SELECT day, avg(score) FROM sales WHERE day < 6 GROUP BY 1;
SELECT day, avg(returned) FROM sales WHERE day < 6 GROUP BY 1;
SELECT aisle, count(*) FROM sales GROUP BY 1;
SELECT aisle, avg(score) FROM sales GROUP BY 1;
SELECT aisle, avg(online) FROM sales GROUP BY 1;
SELECT aisle % 12, sum(score) FROM sales GROUP BY 1;
SELECT till % 60, avg(score) FROM sales GROUP BY 1;
SELECT till, count(*) FROM sales GROUP BY 1;
SELECT stars, count(*) FROM sales JOIN reviews USING (id) GROUP BY 1;
SELECT region, sum(price) FROM sales GROUP BY 1;
SELECT region, sum(reach) FROM sales GROUP BY 1;
SELECT region, sum(prize) FROM sales GROUP BY 1;
SELECT day, avg(prize) FROM sales WHERE day < 6 GROUP BY 1;
SELECT region, count(DISTINCT till) FROM sales GROUP BY 1;
SELECT count(DISTINCT brand) FROM sales;
SELECT region, count(*) FROM sales GROUP BY 1 ORDER BY 2 DESC LIMIT 2;
SELECT product, avg(score) FROM sales GROUP BY 1 HAVING count(*) >= 5000 ORDER BY 2 DESC LIMIT 5;
SELECT day, avg(score) FROM sales GROUP BY 1 ORDER BY 2 DESC LIMIT 1;
SELECT day, avg(score) FROM sales GROUP BY 1 HAVING avg(score) > 58;
SELECT max(price) FROM sales;
SELECT region, count(*), max(reach) FROM sales GROUP BY 1;
SELECT max(aisle) FROM sales;
SELECT moment, score FROM sales WHERE fraud = 1;
SELECT day, count(*) FROM sales GROUP BY 1 ORDER BY 1 DESC LIMIT 1;
SELECT id, n FROM calendar LEFT JOIN (SELECT day, count(*) AS n FROM sales GROUP BY 1) t ON day = id WHERE n > 0 ORDER BY id DESC LIMIT 1;
SELECT day, sum(count(*)) OVER (ORDER BY day) FROM sales GROUP BY 1 ORDER BY 2 DESC LIMIT 1;
SELECT region, sum(count(*)) OVER (ORDER BY region) FROM sales GROUP BY 1;
SELECT id, n FROM calendar LEFT JOIN (SELECT region, count(*) AS n FROM sales GROUP BY 1) t ON region = id ORDER BY id LIMIT 3;
SELECT CASE WHEN moment < 300 THEN 9 ELSE region END, avg(score) FROM sales GROUP BY 1;
SELECT CASE WHEN moment < 900 THEN 9 + moment % 3 ELSE region END, count(*), avg(online) FROM sales GROUP BY 1;

-- rough: each is asked as the panels are, but under best.
SELECT count(*) FROM sales;
SELECT day, count(*) FROM sales WHERE day < 6 GROUP BY 1;
SELECT aisle, avg(score) FROM sales GROUP BY 1;
SELECT aisle % 12, sum(score) FROM sales GROUP BY 1;
SELECT region, 100.0 * count(*) / sum(count(*)) OVER () FROM sales WHERE aisle < 6 GROUP BY 1;
SELECT stars, count(*) FROM sales JOIN reviews USING (id) GROUP BY 1;
SELECT count(*) FROM sales WHERE till < 3;
SELECT count(*) FROM sales WHERE fraud = 1;
SELECT count(*) FROM sales WHERE moment < 150;
SELECT day, avg(returned) FROM sales WHERE day < 6 GROUP BY 1;
SELECT aisle, count(*), avg(online) FROM sales GROUP BY 1;
SELECT aisle, percentile_cont(0.5) WITHIN GROUP (ORDER BY price) FROM sales GROUP BY 1;
SELECT till % 60, count(*) FROM sales GROUP BY 1;
SELECT till, count(*) FROM sales GROUP BY 1;
SELECT till, avg(returned) FROM sales GROUP BY 1;
SELECT least(till, 9) + (till >= 9)::int * aisle, avg(returned) FROM sales GROUP BY 1;
SELECT CASE WHEN moment < 1200 THEN 100 + moment % 12 ELSE aisle END, avg(online) FROM sales GROUP BY 1;
SELECT CASE WHEN moment < 4000 THEN 100 + moment % 22 ELSE aisle END, avg((moment >= 4000 AND till > 30 OR till < 30)::int) FROM sales GROUP BY 1;
SELECT brand, count(*) FROM sales GROUP BY 1 ORDER BY 2 DESC LIMIT 15;
SELECT region, sum(price) FROM sales GROUP BY 1;
SELECT region, sum(reach) FROM sales GROUP BY 1;
SELECT region, sum(prize) FROM sales GROUP BY 1;
SELECT region, count(DISTINCT till) FROM sales GROUP BY 1;
SELECT day, avg(score) FROM sales GROUP BY 1 ORDER BY 2 DESC LIMIT 1;
SELECT max(price) FROM sales;
SELECT avg(n) FROM (SELECT count(*) AS n FROM sales GROUP BY day) t;
SELECT min(n) FROM (SELECT count(*) AS n FROM sales GROUP BY day) t;
SELECT count(*) FROM (SELECT day FROM sales GROUP BY day) t;
SELECT avg(n) FROM (SELECT count(*) AS n FROM sales GROUP BY day, online) t;
SELECT avg(n) FROM (SELECT count(*) AS n FROM sales GROUP BY aisle HAVING count(*) > 1000) t;
SELECT word, count(*) FROM sales, regexp_split_to_table(region || ' ' || aisle, ' ') word GROUP BY 1;
SELECT word, sum(prize) FROM sales, regexp_split_to_table(aisle || ' x', ' ') word GROUP BY 1;
SELECT word, avg(CASE WHEN prize > 100 THEN 10 * prize ELSE prize END) FROM sales, regexp_split_to_table(till % 30 || ' ' || shop % 30, ' ') word WHERE aisle < 7 GROUP BY 1;
SELECT aisle, avg(sum(prize)) OVER (ORDER BY aisle ROWS BETWEEN CURRENT ROW AND 1 FOLLOWING) FROM sales GROUP BY 1;
SELECT aisle, count(*)::float8 / lag(count(*), 1, 5000) OVER (ORDER BY aisle) FROM sales GROUP BY 1;
SELECT region, avg((jsonb_build_object('n', moment) ->> 'n')::int) FROM sales GROUP BY 1;
SELECT region, sum(score * (1 - calendar.id / 20.0::float8)) FROM sales JOIN calendar ON calendar.id = day GROUP BY 1;
SELECT aisle, sum(prize * (1 - calendar.id / 20.0::float8)) FROM sales JOIN calendar ON calendar.id = day GROUP BY 1;
SELECT region, count(DISTINCT nullif(till, 7)) + max(CASE WHEN nullif(till, 7) IS NULL THEN 1 ELSE 0 END) FROM sales GROUP BY 1;
SELECT region, count(*) * (1 + max(fraud)) FROM sales GROUP BY 1;
SELECT region, sum(score) / max(price) FROM sales GROUP BY 1;

-- halves: no formula has bounds for these. Each is asked under best, with its error.
SELECT word, count(*) FROM sales, regexp_split_to_table(till % 30 || ' ' || shop % 30, ' ') word GROUP BY 1;
SELECT till % 100, avg((jsonb_build_object('n', moment + 50000) ->> 'n')::int) FROM sales GROUP BY 1;
SELECT aisle, avg(count(*)) OVER (ORDER BY aisle ROWS BETWEEN CURRENT ROW AND 1 FOLLOWING) FROM sales GROUP BY 1;

-- sites: each is asked at 10%, where its first figure must be NULL or within twofold, and under auto and best. {pages} stands for pages, and for bare.
SELECT crawl, count(*) FROM {pages} WHERE crawl < 4 GROUP BY 1;
SELECT coalesce(crawl, -1), count(*) FROM {pages} WHERE crawl < 4 GROUP BY ROLLUP (crawl);
SELECT coalesce(crawl, -1), avg(ms), count(DISTINCT host) FROM {pages} WHERE crawl < 4 GROUP BY CUBE (crawl);
SELECT crawl, count(*), count(DISTINCT host), percentile_cont(0.5) WITHIN GROUP (ORDER BY ms) FROM {pages} WHERE crawl < 4 GROUP BY 1;
SELECT crawl, sum(ms), count(DISTINCT status) FROM {pages} WHERE crawl < 4 GROUP BY 1;
SELECT crawl, extract(epoch FROM sum(ms * interval '1 ms')) FROM {pages} WHERE crawl < 4 GROUP BY 1;
SELECT crawl, count(DISTINCT (host, page)), stddev(ms) FROM {pages} WHERE crawl < 4 GROUP BY 1;
SELECT coalesce(crawl, -1), count(*) FROM (SELECT crawl, row_number() OVER (PARTITION BY host ORDER BY page) AS place FROM {pages} WHERE crawl < 4) t
  WHERE place > 1 GROUP BY ROLLUP (crawl);
SELECT crawl, count(*), percentile_cont(0.5) WITHIN GROUP (ORDER BY before)
  FROM (SELECT crawl, lag(ms) OVER (PARTITION BY host ORDER BY page) AS before FROM {pages} WHERE crawl < 4) t GROUP BY 1;
SELECT crawl, sum(n) FROM (SELECT crawl, count(*) AS n FROM {pages} WHERE crawl < 4 GROUP BY crawl, host) t WHERE n > 2 GROUP BY 1;
SELECT DISTINCT crawl, sum(n) OVER (PARTITION BY crawl) FROM (SELECT crawl, count(*) AS n FROM {pages} WHERE crawl < 4 GROUP BY crawl, host HAVING count(*) > 2) t;
SELECT DISTINCT crawl, count(*) OVER (PARTITION BY crawl) FROM {pages} WHERE crawl < 4;
SELECT crawl, count(*) FROM (SELECT host, crawl FROM {pages} WHERE status = 200 UNION ALL SELECT host, crawl FROM {pages} WHERE status = 404) t WHERE crawl < 4 GROUP BY 1;
SELECT crawl, count(*) FROM {pages} JOIN visits USING (host) WHERE crawl < 4 GROUP BY 1;
SELECT crawl, count(*) FROM visits JOIN {pages} USING (host) WHERE crawl < 4 GROUP BY 1;
SELECT visit, count(*) FROM visits JOIN {pages} USING (host) GROUP BY 1;
SELECT crawl, count(*) FROM {pages} WHERE crawl < 4 AND host IN (SELECT host FROM {pages} WHERE status = 404) GROUP BY 1;
SELECT crawl, count(DISTINCT host) FROM {pages} GROUP BY 1;
SELECT crawl, count(DISTINCT host), count(*) FROM {pages} GROUP BY 1;
SELECT coalesce(crawl, -1), count(DISTINCT host) FILTER (WHERE page > 3), count(*) FROM {pages} GROUP BY ROLLUP (crawl);
SELECT crawl, avg(n) FROM (SELECT crawl, count(*) AS n FROM {pages} GROUP BY crawl, host) t GROUP BY 1;

-- giants: each is asked under auto and best.
SELECT lang, sum(bytes) FROM files GROUP BY 1;
SELECT lang, sum(b) FROM (SELECT lang, max(bytes) AS b FROM files GROUP BY id, lang) t GROUP BY 1;
SELECT lang, avg(b) FROM (SELECT lang, sum(bytes) AS b FROM files GROUP BY id, lang) t GROUP BY 1;
SELECT lang, sum(b) FROM (SELECT lang, first_value(bytes) OVER (PARTITION BY id) AS b FROM files) t GROUP BY 1;
SELECT lang, sum(bytes::text::bigint) FROM files GROUP BY 1;
SELECT lang, avg((jsonb_build_object('n', bytes) ->> 'n')::bigint) FROM files GROUP BY 1;
SELECT lang, sum((ARRAY[bytes, 0])[1]) FROM files GROUP BY 1;
SELECT lang, sum(bytes) FROM (SELECT id, lang, bytes FROM files WHERE day = 0 UNION SELECT id, lang, bytes FROM files WHERE day = 1) t GROUP BY 1;
SELECT lang, avg(1.0::float8 / (11 - kind - 0.99999::float8)) FROM files GROUP BY 1;
SELECT DISTINCT lang, sum(bytes) OVER (PARTITION BY lang) FROM files;
SELECT lang, max(total) FROM (SELECT lang, avg(bytes) OVER (PARTITION BY lang) AS total FROM files) t GROUP BY 1;
SELECT lang, count(*) FROM files, generate_series(1, parts) part GROUP BY 1;
SELECT lang, count(*) FROM files JOIN labels USING (kind) GROUP BY 1;
SELECT lang, avg((SELECT count(*) FROM labels WHERE labels.kind = files.kind)) FROM files GROUP BY 1;
SELECT lang, sum(b) FROM (SELECT lang, max(bytes) AS b FROM files_history GROUP BY id, lang) t GROUP BY 1;
SELECT lang, sum(b) FROM (SELECT as_of, lang, lag(bytes) OVER (PARTITION BY id ORDER BY as_of) AS b FROM files_history) t WHERE as_of = 1 GROUP BY 1;
SELECT lang, avg(b) FROM (SELECT lang, sum(bytes) AS b FROM files_history GROUP BY id, lang) t GROUP BY 1;
SELECT lang, sum(bytes) FROM files_history GROUP BY 1;

-- ratios: each is asked under auto and best, and every figure is held to its own size.
SELECT topic, growth FROM (SELECT topic, day, count(*)::float8 / lag(count(*)) OVER (PARTITION BY topic ORDER BY day) AS growth FROM files GROUP BY 1, 2) t WHERE day = 1;
SELECT topic, growth FROM (SELECT topic, day, count(*)::float8 / min(count(*)) FILTER (WHERE day = 0) OVER (PARTITION BY topic) AS growth FROM files GROUP BY 1, 2) t WHERE day = 1;

-- even: forms of those three sections on ordinary values. Each must be answered at 10%, and most under best.
SELECT coalesce(crawl, -1), count(*) FROM (SELECT crawl, row_number() OVER (PARTITION BY host ORDER BY page) AS place FROM even WHERE crawl < 4) t
  WHERE place > 1 GROUP BY ROLLUP (crawl);
SELECT crawl, count(*), percentile_cont(0.5) WITHIN GROUP (ORDER BY before)
  FROM (SELECT crawl, lag(ms) OVER (PARTITION BY host ORDER BY page) AS before FROM even WHERE crawl < 4) t GROUP BY 1;
SELECT crawl, count(*) FROM even JOIN visits USING (host) WHERE crawl < 4 GROUP BY 1;
SELECT visit, count(*) FROM visits LEFT JOIN (SELECT * FROM even WHERE status = 404) t USING (host) WHERE crawl < 4 GROUP BY 1;
SELECT crawl, count(DISTINCT host), count(*) FROM even WHERE crawl < 4 GROUP BY 1;
SELECT crawl, avg(n) FROM (SELECT crawl, count(*) AS n FROM even WHERE crawl < 4 GROUP BY crawl, host) t GROUP BY 1;
SELECT lang, sum(k) FROM (SELECT lang, max(kind) AS k FROM files GROUP BY id, lang) t GROUP BY 1;
SELECT lang, avg(k) FROM (SELECT as_of, lang, lag(kind) OVER (PARTITION BY id ORDER BY as_of) AS k FROM files_history) t WHERE as_of = 1 GROUP BY 1;
SELECT lang, avg(n) FROM (SELECT lang, count(*) AS n FROM files_history GROUP BY id, lang) t GROUP BY 1;
SELECT 10 * day + kind, count(*)::float8 / sum(count(*)) OVER (PARTITION BY day) FROM files WHERE kind < 4 GROUP BY day, kind;
