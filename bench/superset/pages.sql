-- Inserts the pages numbered :first to :last. They are synthetic and model-made, and depend only on their numbers.
-- Hosts' sizes follow Zipf's law. One page in 200 is in Finnish, one fetch in 75 ends in a 5xx, and the fetches crowd
-- the last of 60 days.
SET minitable.atomic = off;
INSERT INTO pages (url, tld, lang, status, mime, bytes, fetch_ms, fetched_at)
SELECT chr(97 + site % 26) || 'site' || site || '.' || tld || '/p/' || n, tld,
  CASE WHEN u2 < .005 THEN 'fi' WHEN u2 < .45 THEN 'en'
    ELSE (ARRAY['ru', 'de', 'ja', 'es', 'fr', 'zh', 'it', 'pt', 'nl', 'pl', 'tr', 'cs', 'vi', 'id', 'ko', 'sv'])[1 + floor(16 * ((u2 - .45) / .55) ^ 1.6)::int] END,
  CASE WHEN u3 < .84 THEN 200 WHEN u3 < .9 THEN 301 WHEN u3 < .95 THEN 404 WHEN u3 < .974 THEN 302 WHEN u3 < .982 THEN 403
    WHEN u3 < .9867 THEN 304 WHEN u3 < .993 THEN 503 WHEN u3 < .998 THEN 500 ELSE 502 END,
  CASE WHEN u4 < .96 THEN 'text/html' WHEN u4 < .98 THEN 'application/xhtml+xml' WHEN u4 < .99 THEN 'application/pdf'
    WHEN u4 < .995 THEN 'application/atom+xml' WHEN u4 < .999 THEN 'text/plain' ELSE 'text/calendar' END,
  exp(CASE WHEN u4 >= .98 AND u4 < .99 THEN 12.2 ELSE 10.2 END + 1.1 * sqrt(-2 * ln(u5)) * cos(2 * pi() * u6))::int,
  exp(5.6 + .7 * sqrt(-2 * ln(u5)) * sin(2 * pi() * u6))::int,
  timestamptz '2026-07-01 00:00+00' - (1 + floor(60 * 86400 * u7 * u7)) * interval '1 second'
FROM (
  SELECT *, (ARRAY['com', 'com', 'com', 'com', 'com', 'com', 'org', 'de', 'ru', 'net', 'uk', 'jp', 'fr'])[1 + site % 13] AS tld
  FROM (
    SELECT *, floor(20 * 20000 ^ u1)::int AS site
    FROM (
      SELECT n, (hashtext('a' || n) + 2147483648.5::float8) / 4294967296 AS u1, (hashtext('b' || n) + 2147483648.5::float8) / 4294967296 AS u2,
        (hashtext('c' || n) + 2147483648.5::float8) / 4294967296 AS u3, (hashtext('d' || n) + 2147483648.5::float8) / 4294967296 AS u4,
        (hashtext('e' || n) + 2147483648.5::float8) / 4294967296 AS u5, (hashtext('f' || n) + 2147483648.5::float8) / 4294967296 AS u6,
        (hashtext('g' || n) + 2147483648.5::float8) / 4294967296 AS u7
      FROM generate_series(:first, :last) n) draws) sites) named;
