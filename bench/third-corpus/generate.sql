-- Each row draws the fractions a, b, c and so on from its number. Both large tables span the 120 days before 2026-12-01.
-- Titles are Zipf, viewers are skewed, and plays arrive up to ten minutes late.

INSERT INTO plays
SELECT n,
       to_timestamp(1796083200 - floor(10368000 * (1 - n::float8 / {{rows}}) + 600 * a)),
       CASE WHEN b > 0.03 THEN to_timestamp(1796083200 - floor(10368000 * (1 - n::float8 / {{rows}}) + 600 * a) + floor(7200 * c * c * c)) END,
       10000000 + floor({{rows}} / 8.0 * d * d * d)::bigint,
       md5('session' || (n / 6 * 2 + x % 2))::uuid,
       floor(power({{rows}} / 400.0, e))::integer,
       CASE WHEN f > 0.02 THEN (ARRAY['US', 'BR', 'IN', 'GB', 'DE', 'MX', 'FR', 'JP', 'CA', 'ES', 'KR', 'IT', 'AU', 'PL', 'TR', 'NL', 'SE', 'AR',
                                      'ZA', 'NZ'])[floor(power(21, f * f))::integer] END,
       (ARRAY['smart_tv', 'android', 'ios', 'web', 'roku', 'fire_tv', 'console'])[1 + floor(7 * g * g)::integer],
       (7 + floor(3 * n::float8 / {{rows}} - h * h))::integer || '.' || x % 12 || '.' || x / 12 % 4,
       CASE WHEN floor({{rows}} / 8.0 * d * d * d)::bigint % 10 < 4 THEN 'ads'
            WHEN floor({{rows}} / 8.0 * d * d * d)::bigint % 10 < 8 THEN 'standard' ELSE 'premium' END,
       (ARRAY['edge-east', 'edge-west', 'partner-a', 'partner-b'])[1 + floor(4 * i * i)::integer],
       CASE WHEN j > 0.05 THEN 1000 + floor(power(30000, j * j))::integer END,
       floor(7200 * c * c * c)::integer,
       CASE WHEN k > 0.02 THEN floor(250 + 500 * g + 400 / power(1.0001 - k, 0.5))::integer END,
       CASE WHEN l < 0.8 THEN 0 ELSE floor(exp(55 * (l - 0.8)) * (1 + i))::integer END,
       CASE WHEN k > 0.02 THEN 600 + 14000 * m * m * (1 - g / 2) END,
       CASE WHEN floor({{rows}} / 8.0 * d * d * d)::bigint % 10 < 4 THEN round((0.4 * c * c * c * o)::numeric, 4) END,
       h < 0.35,
       CASE WHEN k <= 0.02 THEN (ARRAY['DRM-', 'NET-', 'CODEC-', 'AUTH-'])[1 + (x % 4)::integer] || 100 + floor(power(40, o))::integer END,
       CASE WHEN p < 0.18 THEN (ARRAY['the ', '', 'Best ', 'new ', '', 'kids '])[1 + (x % 6)::integer]
           || (ARRAY['dragon', 'crime', 'Love', 'space', 'zombie', 'cooking', 'football', 'heist', 'anime', 'christmas', 'ocean', 'war'])[1 + floor(12 * o * o)::integer]
           || (ARRAY[' movie', ' series', '', ' documentary', ' season '])[1 + (x / 6 % 5)::integer]
           || CASE WHEN q < 0.5 THEN ' ' || floor(power(5000, 2 * q))::integer ELSE '' END END,
       CASE WHEN q > 0.06 THEN ('{"source": "'
           || CASE WHEN p < 0.18 THEN 'search' WHEN p < 0.6 THEN 'home' WHEN p < 0.85 THEN 'continue' WHEN p < 0.97 THEN 'similar' ELSE 'push' END
           || '", "position": ' || floor(power(60, m))::integer
           || ', "player": {"hdr": ' || (m > 0.8) || ', "codec": "' || (ARRAY['h264', 'hevc', 'av1'])[1 + floor(3 * b * b)::integer] || '"}'
           || CASE WHEN o < 0.3 THEN ', "experiment": "ranker-' || x % 3 || '"' ELSE '' END
           || ', "trace": "' || to_hex(x) || '"}')::jsonb END
FROM (
    SELECT n, x,
           (x * 950706376 % 2147483647)::float8 / 2147483647 AS a, (x * 742938285 % 2147483647)::float8 / 2147483647 AS b,
           (x * 1226874159 % 2147483647)::float8 / 2147483647 AS c, (x * 62089911 % 2147483647)::float8 / 2147483647 AS d,
           (x * 1343714438 % 2147483647)::float8 / 2147483647 AS e, (x * 630360016 % 2147483647)::float8 / 2147483647 AS f,
           (x * 397204094 % 2147483647)::float8 / 2147483647 AS g, (x * 764261123 % 2147483647)::float8 / 2147483647 AS h,
           (x * 1101592370 % 2147483647)::float8 / 2147483647 AS i, (x * 1754050460 % 2147483647)::float8 / 2147483647 AS j,
           (x * 1583458089 % 2147483647)::float8 / 2147483647 AS k, (x * 784588716 % 2147483647)::float8 / 2147483647 AS l,
           (x * 1323257245 % 2147483647)::float8 / 2147483647 AS m, (x * 1538972261 % 2147483647)::float8 / 2147483647 AS o,
           (x * 1977654935 % 2147483647)::float8 / 2147483647 AS p, (x * 1132489760 % 2147483647)::float8 / 2147483647 AS q
    FROM (SELECT n, (y * y + n) % 2147483647 AS x
          FROM (SELECT n::bigint AS n, (n::bigint * 1103515245 + 17) % 2147483647 AS y FROM generate_series({{first}}, {{last}}) AS numbers (n)) AS seeds) AS mixed
) AS draws;

INSERT INTO reviews
SELECT md5('review' || n)::uuid,
       to_timestamp(1796083200 - floor(10368000 * a * sqrt(a))) AT TIME ZONE 'UTC',
       CASE WHEN b > 0.12 THEN to_timestamp(1796083200 - floor(10368000 * a * sqrt(a)) + floor(power(300000, c))) AT TIME ZONE 'UTC' END,
       10000000 + floor({{rows}} / 4.0 * d * d)::bigint,
       floor(power({{rows}} / 400.0, e))::integer,
       'viewer' || floor({{rows}} / 4.0 * d * d)::bigint || '@'
           || CASE WHEN floor({{rows}} / 4.0 * d * d)::bigint % 10 < 7 THEN 'mail' || floor({{rows}} / 4.0 * d * d)::bigint % 3
                   ELSE 'host' || floor({{rows}} / 4.0 * d * d)::bigint % 4999 END || '.example',
       (ARRAY['en-US', 'pt-BR', 'en-GB', 'es-MX', 'de-DE', 'hi-IN', 'fr-FR', 'ja-JP', 'es-ES', 'ko-KR'])[floor(power(11, f * f))::integer],
       CASE WHEN g < 0.04 THEN NULL WHEN g < 0.17 THEN 1 WHEN g < 0.24 THEN 2 WHEN g < 0.36 THEN 3 WHEN g < 0.6 THEN 4 ELSE 5 END,
       CASE WHEN b <= 0.12 THEN 'pending' WHEN b < 0.19 THEN 'rejected' WHEN b < 0.21 THEN 'escalated' ELSE 'published' END,
       CASE WHEN b > 0.12 THEN CASE WHEN h < 0.7 THEN 'auto' ELSE 'desk-' || floor(power(150, (h - 0.7) / 0.3))::integer END END,
       floor(1 / power(1.00001 - i, 0.7))::integer - CASE WHEN i > 0.001 THEN 1 ELSE 0 END,
       CASE WHEN j > 0.25 THEN k * k * k * k END,
       l < 0.07,
       CASE WHEN m < 0.45 THEN (ARRAY['plot', 'acting', 'pacing', 'visuals', 'music'])[1 + (x % 5)::integer]
           || (ARRAY['', ',subtitles', ',dubbing', ',ending', ',ads,price'])[1 + (x / 5 % 5)::integer] END,
       CASE WHEN j > 0.25 THEN
           (ARRAY['Loved it.', 'Not for me.', 'What a ride!', 'Honestly overrated.', 'Muito bom, recomendo.', 'Schöne Bilder, dünne Handlung.',
                  'A slow start, but stay with it.', '最高でした。', 'BORING.', 'Watched it twice.'])[1 + floor(10 * o * o)::integer] || ' '
           || (ARRAY['The cast carries a thin script', 'The subtitles were out of sync', 'It kept buffering on my TV', 'The ending made no sense',
                     'The soundtrack is wonderful', 'Too many ads for the price', 'My kids ask for it every night', 'I want a refund',
                     'The photography alone is worth it', 'The dubbing is flat', 'Better than the book'])[1 + floor(11 * p)::integer]
           || ' around minute ' || x % 140 || ' of episode ' || 1 + x / 140 % 24 || '.'
           || repeat(' I have more to say about the second half.', floor(5 * q * q * q)::integer)
           || CASE WHEN q < 0.02 THEN ' See https://blog' || x % 900 || '.example/post/' || n ELSE '' END END
FROM (
    SELECT n, x,
           (x * 950706376 % 2147483647)::float8 / 2147483647 AS a, (x * 742938285 % 2147483647)::float8 / 2147483647 AS b,
           (x * 1226874159 % 2147483647)::float8 / 2147483647 AS c, (x * 62089911 % 2147483647)::float8 / 2147483647 AS d,
           (x * 1343714438 % 2147483647)::float8 / 2147483647 AS e, (x * 630360016 % 2147483647)::float8 / 2147483647 AS f,
           (x * 397204094 % 2147483647)::float8 / 2147483647 AS g, (x * 764261123 % 2147483647)::float8 / 2147483647 AS h,
           (x * 1101592370 % 2147483647)::float8 / 2147483647 AS i, (x * 1754050460 % 2147483647)::float8 / 2147483647 AS j,
           (x * 1583458089 % 2147483647)::float8 / 2147483647 AS k, (x * 784588716 % 2147483647)::float8 / 2147483647 AS l,
           (x * 1323257245 % 2147483647)::float8 / 2147483647 AS m, (x * 1538972261 % 2147483647)::float8 / 2147483647 AS o,
           (x * 1977654935 % 2147483647)::float8 / 2147483647 AS p, (x * 1132489760 % 2147483647)::float8 / 2147483647 AS q
    FROM (SELECT n, (y * y + n) % 2147483647 AS x
          FROM (SELECT n::bigint AS n, (n::bigint * 1103515245 + 90001) % 2147483647 AS y FROM generate_series({{first}}, {{last}}) AS numbers (n)) AS seeds) AS mixed
) AS draws;

INSERT INTO titles
SELECT n,
       (ARRAY['The Last', 'Silent', 'Beyond the', 'Crimson', 'Little', 'Return to'])[1 + floor(6 * a)::integer] || ' '
           || (ARRAY['Harbor', 'Kingdom', 'Orbit', 'Kitchen', 'Witness', 'Summer', 'Frontier'])[1 + floor(7 * b)::integer] || ' ' || n,
       CASE WHEN c < 0.55 THEN 'episode' WHEN c < 0.95 THEN 'film' ELSE 'live' END,
       (ARRAY['Drama', 'Comedy', 'Action', 'Kids', 'Documentary', 'Thriller', 'Romance', 'Anime', 'Horror', 'Sport'])[1 + floor(10 * d * d)::integer],
       CASE WHEN e > 0.08 THEN 'Studio ' || floor(power(300, e))::integer END,
       date '2026-08-01' - floor(15000 * f * f * f)::integer,
       CASE WHEN c < 0.55 THEN 20 + floor(40 * g) ELSE 80 + floor(80 * g) END,
       h < 0.2,
       round((0.02 + 0.3 * g * h)::numeric, 4)
FROM (
    SELECT n, x,
           (x * 950706376 % 2147483647)::float8 / 2147483647 AS a, (x * 742938285 % 2147483647)::float8 / 2147483647 AS b,
           (x * 1226874159 % 2147483647)::float8 / 2147483647 AS c, (x * 62089911 % 2147483647)::float8 / 2147483647 AS d,
           (x * 1343714438 % 2147483647)::float8 / 2147483647 AS e, (x * 630360016 % 2147483647)::float8 / 2147483647 AS f,
           (x * 397204094 % 2147483647)::float8 / 2147483647 AS g, (x * 764261123 % 2147483647)::float8 / 2147483647 AS h
    FROM (SELECT n, (y * y + n) % 2147483647 AS x
          FROM (SELECT n::bigint AS n, (n::bigint * 1103515245 + 555) % 2147483647 AS y FROM generate_series({{first}}, {{last}}) AS numbers (n)) AS seeds) AS mixed
) AS draws;
