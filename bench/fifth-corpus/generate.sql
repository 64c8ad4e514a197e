-- Requests are numbered in order of time over 120 days, with growth, a daily cycle and a weekly one. The key depends only on
-- the number, and the rest is drawn anew for each load. Endpoint e + 1 belongs to service e % 12, and does action e / 12.
-- Each service has a slow and failing hour about once in eight days, and a release every three.
INSERT INTO api_requests
SELECT
  account_id,
  md5(n::text)::uuid,
  timestamptz '2026-10-21 16:00:00+00' + floor(day * 86400000) * interval '1 millisecond',
  md5('trace' || account_id::text || '/' || (n / 64)::text),
  CASE WHEN account_id > 0 THEN account_id::bigint * 16 + key_number END,
  CASE WHEN account_id % 5 > 0 AND random() < 0.7
    THEN 'usr_' || substr(md5(account_id::text || ':' || floor((20 + 400000 / account_id) * power(random(), 3))::int::text), 1, 12) END,
  e + 1,
  service,
  (ARRAY['GET', 'POST', 'GET', 'PATCH', 'POST', 'GET', 'DELETE', 'POST'])[1 + e / 12],
  CASE WHEN e / 12 = 5 THEN '/v1/' ELSE '/v2/' END || service
    || CASE e / 12
      WHEN 1 THEN ''
      WHEN 2 THEN '?limit=' || (ARRAY['20', '100', '50', '10', '500', '1000'])[1 + floor(6 * u_text * u_text)::int]
        || CASE WHEN random() < 0.35 THEN '&cursor=' || to_hex(object_id) ELSE '' END
      WHEN 4 THEN '/batch'
      WHEN 7 THEN '/export'
      ELSE '/' || object_id::text || CASE WHEN u_text < 0.12 THEN '?expand=owner' ELSE '' END
    END,
  status::smallint,
  round(ms * 1000) / 1000,
  CASE WHEN status NOT IN (401, 429) AND NOT cached THEN round(ms * 850 * power(random(), 1.5)) / 1000 END,
  CASE WHEN e / 12 IN (1, 3, 4, 7) THEN least(20000000, 180 / power(1 - random(), 0.9))::int END,
  CASE WHEN status IN (204, 304, 499) THEN 0 WHEN status >= 400 THEN 120 + 200 * random()
    ELSE CASE e / 12 WHEN 2 THEN 22000 WHEN 4 THEN 9000 WHEN 7 THEN 600000 ELSE 1300 END * exp(0.9 * z + 2 * random() - 1) END::bigint,
  CASE WHEN cached THEN 'HIT' WHEN e / 12 IN (0, 2, 5) AND status < 400
    THEN CASE WHEN u_cache < 0.85 THEN 'MISS' WHEN u_cache < 0.96 THEN 'BYPASS' ELSE 'EXPIRED' END END,
  (ARRAY['us-east-1', 'eu-west-1', 'us-west-2', 'ap-southeast-1', 'eu-central-1', 'ap-northeast-1', 'sa-east-1'])[1 + region],
  service || '-' || substr(md5(service || build::text), 1, 9) || '-' || substr(md5((build * 1000 + region * 10 + n % 6)::text), 1, 5),
  '4.' || build::text || '.' || (build * 7 % 3)::text,
  '10.' || (address / 65536)::text || '.' || (address / 256 % 256)::text || '.' || (address % 256)::text,
  (ARRAY['US', 'DE', 'GB', 'IN', 'IE', 'JP', 'BR', 'FR', 'SG', 'CA', 'NL', 'AU', 'KR', 'SE', 'ES', 'PL', 'ID', 'MX', 'IL', 'IT',
         'CH', 'VN', 'TR', 'ZA', 'NG', 'AR', 'NZ', 'KE'])[1 + floor(30 * power((address % 1009)::float8 / 1009, 3.2))::int],
  CASE WHEN sdk IS NOT NULL THEN 'acme-' || sdk || '/' || sdk_version
      || (ARRAY[' (linux; x86_64)', ' (linux; aarch64)', ' (linux; x86_64)', ' (darwin; arm64)', ' (windows; amd64)'])[1 + (address % 5)::int]
    ELSE (ARRAY['python-requests/2.32.3', 'axios/1.7.9', 'curl/8.9.1', 'Go-http-client/2.0', 'okhttp/4.12.0',
      'Mozilla/5.0 (Windows NT 10.0; Win64; x64) AppleWebKit/537.36 (KHTML, like Gecko) Chrome/141.0.0.0 Safari/537.36',
      'Mozilla/5.0 (iPhone; CPU iPhone OS 18_6 like Mac OS X) AppleWebKit/605.1.15 (KHTML, like Gecko) Mobile/15E148',
      'PostmanRuntime/7.43.0', 'Mozilla/5.0 (compatible; UptimeBot/2.0)'])[1 + floor(10 * power((address % 101)::float8 / 101, 1.8))::int]
  END,
  key_number % 4 = 3 OR account_id % 200 > 185,
  CASE WHEN status < 300 AND key_number % 4 <> 3 AND account_id % 200 <= 185 THEN
    (ARRAY[0.0005, 0.0075, 0.0001, 0.004, 0.0002, 0.001, 0.0002, 0.012, 0.05, 0.02, 0.0004, 0.003])[1 + e % 12]::float8
      * CASE WHEN e / 12 = 4 THEN batch WHEN e / 12 IN (1, 7) THEN 1 ELSE 0.1 END END::numeric(12,6),
  CASE status
    WHEN 400 THEN (ARRAY['Missing required parameter: ', 'Invalid value for ', 'Unknown field '])[1 + (n % 3)::int]
      || (ARRAY['to', 'limit', 'locale', 'cursor', 'metadata', 'callback_url', 'created_after'])[1 + floor(7 * u_text * u_text)::int]
    WHEN 401 THEN (ARRAY['No API key provided', 'Invalid API key', 'Token expired'])[1 + floor(3 * u_text)::int]
    WHEN 403 THEN 'Key lacks the scope ' || service || ':write'
    WHEN 404 THEN 'No such object: ' || object_id::text
    WHEN 429 THEN 'Rate limit exceeded, retry in ' || (1 + floor(59 * u_text)::int)::text || 's'
    WHEN 499 THEN 'Client closed connection'
    WHEN 500 THEN (ARRAY['TypeError: cannot read properties of undefined at handler.js:', 'Deadlock detected while updating shard ',
      'Connection pool exhausted, waiting: ', 'Failed to serialize response at byte ',
      'Out of memory in worker '])[1 + floor(5 * u_text * u_text)::int] || (n % 400)::text
    WHEN 502 THEN 'Upstream connection reset by peer 172.16.' || region::text || '.' || (n % 250)::text || ':8080'
    WHEN 503 THEN 'Circuit breaker open for ' || service
    WHEN 504 THEN 'Upstream timeout after ' || ms::int::text || ' ms'
  END,
  ('{"http.flavor": "' || CASE WHEN address % 10 < 5 THEN '1.1' WHEN address % 10 < 9 THEN '2' ELSE '3' END
    || '", "tls.version": "' || CASE WHEN address % 13 < 2 THEN '1.2' ELSE '1.3' END || '"'
    || CASE WHEN sdk IS NOT NULL THEN ', "sdk": {"language": "' || sdk || '", "version": "' || sdk_version || '"}' ELSE '' END
    || CASE WHEN status NOT IN (401, 429) AND NOT cached
      THEN ', "db": {"queries": ' || (1 + floor(sqrt(ms) * power(random(), 2))::int)::text || '}' ELSE '' END
    || CASE WHEN e / 12 = 4 THEN ', "batch_size": ' || batch::text ELSE '' END
    || CASE WHEN random() < CASE WHEN incident THEN 0.3 ELSE 0.025 END
      THEN ', "retry_count": ' || (1 + floor(4 * power(random(), 3))::int)::text ELSE '' END
    || CASE WHEN z > 2 AND u_text < 0.4 THEN ', "cold_start": true' ELSE '' END
    || CASE WHEN account_id % 3 = 1 THEN ', "flags": [' || concat_ws(', ', '"new_router"',
      CASE WHEN n % 2 = 0 THEN '"read_replicas"' END, CASE WHEN account_id % 4 = 0 THEN '"zstd_responses"' END,
      CASE WHEN day > -20 AND n % 10 = 3 THEN '"async_audit_log"' END) || ']' ELSE '' END
    || '}')::jsonb
FROM (
  SELECT *,
    e / 12 IN (0, 2, 5) AND status < 400 AND u_cache < 0.42 AS cached,
    CASE
      WHEN status = 504 THEN 30000 + 40 * u_text
      WHEN status IN (401, 429, 503) OR (e / 12 IN (0, 2, 5) AND status < 400 AND u_cache < 0.42) THEN 3 * exp(0.5 * z)
      ELSE least(29000, (25 + 9 * (e % 12)) * (ARRAY[1, 2, 2, 2, 6, 1, 1, 20])[1 + e / 12] * exp(0.85 * z)
        * CASE WHEN incident THEN 4 ELSE 1 END * (1 + 0.04 * region + 0.03 * (build % 5)))
    END AS ms,
    (3 + account_id % 3)::text || '.' || (account_id % 7 + CASE WHEN account_id % 2 = 0 THEN build / 8 ELSE 0 END)::text
      || '.' || (key_number % 3)::text AS sdk_version
  FROM (
    SELECT *,
      floor(50 + (day - (e % 12)::float8 / 4) / 3)::int AS build,
      (ARRAY['python', 'node', 'java', 'python', 'go', 'node', 'ruby', 'php', 'dotnet'])[1 + (account_id * 5 + key_number + 12) % 13] AS sdk,
      floor(7 * power(CASE WHEN random() < 0.8 THEN (account_id * 37 % 101)::float8 / 101 ELSE random() END, 2))::int AS region,
      (account_id::bigint * 7919 + 104729 * floor(CASE WHEN account_id % 6 = 0 THEN 200000 / (1 + account_id) + 30 ELSE 12 END
        * power(random(), 3))::bigint) % 16777216 AS address,
      CASE
        WHEN account_id = 0 THEN 401
        WHEN u_status < CASE WHEN incident THEN 0.18 ELSE 0.002 + 0.0003 * (e % 12) END
          THEN (ARRAY[500, 502, 503, 504])[1 + floor(4 * u_cache * u_cache)::int]
        WHEN u_status > CASE WHEN account_id % 17 = 3 THEN 0.86 ELSE 0.997 END THEN 429
        WHEN u_status BETWEEN 0.5 AND 0.518 THEN 400
        WHEN u_status BETWEEN 0.55 AND 0.58 AND e / 12 IN (0, 3, 5, 6) THEN 404
        WHEN u_status BETWEEN 0.6 AND 0.603 THEN 403
        WHEN u_status BETWEEN 0.61 AND 0.612 THEN 499
        WHEN e / 12 = 0 AND u_cache < 0.08 THEN 304
        ELSE (ARRAY[200, 201, 200, 200, 202, 200, 204, 200])[1 + e / 12]
      END AS status
    FROM (
      SELECT *,
        even_day - 0.06 * sin(2 * pi() * even_day) - 0.2 * sin(2 * pi() * even_day / 7) AS day,
        CASE WHEN u_account < 0.015 THEN 0
          ELSE floor(3 * power(({{rows}} / 400 + 3)::float8 / 3, (u_account - 0.015) / 0.985))::int - 2 END AS account_id,
        (ARRAY['documents', 'messages', 'users', 'places', 'events', 'files', 'sessions', 'images', 'verifications',
               'translations', 'webhooks', 'reports'])[1 + e % 12] AS service,
        (floor(-24 * even_day)::int + 65 * (e % 12)) % 197 = 0 AS incident
      FROM (
        SELECT n::bigint AS n,
          (n::bigint * 1327217885 % 2147483647)::float8 / 2147483647 AS u_account,
          120 * (power(least(1, n::float8 / {{rows}}), 0.9) - 1) AS even_day,
          floor(4 * power(25::float8, random()))::int - 4 AS e,
          floor(6 * power(random(), 3))::int AS key_number,
          100000 + floor(90000000 * power(random(), 6))::bigint AS object_id,
          2 + floor(499 * power(random(), 6))::int AS batch,
          sqrt(-2 * ln(1 - random())) * cos(2 * pi() * random()) AS z,
          random() AS u_status, random() AS u_cache, random() AS u_text
        FROM generate_series({{first}}, {{last}}) AS numbers (n)
      ) AS draws
    ) AS calls
  ) AS outcomes
) AS timings;

-- The lower an account's number, the more it calls.
INSERT INTO accounts
SELECT
  n,
  (ARRAY['Blue', 'North', 'Bright', 'Iron', 'Maple', 'Swift', 'Open', 'Kite', 'Nova', 'Cedar', 'Lumen', 'Über', 'Tidal'])[1 + (n % 13)::int]
    || (ARRAY['field', 'cart', 'path', 'desk', 'well', 'stack', 'harbor', 'loop', 'bank', 'nest', 'wire'])[1 + (n % 11)::int]
    || ' ' || n::text || (ARRAY[' Inc.', ' Labs', ' GmbH', ' Ltd', ' LLC'])[1 + (n % 5)::int],
  CASE WHEN size < 0.02 THEN 'enterprise' WHEN size < 0.12 THEN 'business' WHEN size < 0.4 THEN 'starter' ELSE 'free' END,
  (ARRAY['Software', 'Retail', 'Financial services', 'Logistics', 'Media', 'Health care', 'Travel', 'Education', 'Gaming',
         'Public sector'])[1 + floor(13 * power(random(), 1.8))::int],
  CASE WHEN size < 0.12 THEN (ARRAY['Amara Obi', 'Jonas Weber', 'Mei Tanaka', 'Liam O''Neill', 'Sofía Ruiz', 'Ravi Menon', 'Claire Petit',
    'Tom Baker'])[1 + floor(8 * random())::int] END,
  date '2026-06-22' - floor(1800 * power(random(), 1.7))::int,
  CASE WHEN size < 0.02 THEN 1000 * (2 + floor(60 * power(random(), 3))) WHEN size < 0.12 THEN 500 END::numeric(10,2)
FROM (
  SELECT n, n::float8 / {{rows}} * (0.2 + 1.6 * random()) + CASE WHEN random() < 0.25 THEN 0.5 * random() ELSE 0 END AS size
  FROM generate_series({{first}}, {{last}}) AS numbers (n)
) AS draws;

-- There are 96 endpoints at any size from 38,400 requests up.
INSERT INTO endpoints
SELECT
  e + 1,
  (ARRAY['GET /v2/', 'POST /v2/', 'GET /v2/', 'PATCH /v2/', 'POST /v2/', 'GET /v1/', 'DELETE /v2/', 'POST /v2/'])[1 + e / 12]
    || (ARRAY['documents', 'messages', 'users', 'places', 'events', 'files', 'sessions', 'images', 'verifications',
              'translations', 'webhooks', 'reports'])[1 + e % 12]
    || (ARRAY['/:id', '', '', '/:id', '/batch', '/:id', '/:id', '/export'])[1 + e / 12],
  (ARRAY['Search', 'Messaging', 'Identity', 'Maps', 'Analytics', 'Storage', 'Identity', 'Storage', 'Identity', 'Language',
         'Messaging', 'Analytics'])[1 + e % 12],
  (ARRAY['discovery', 'comms', 'trust', 'discovery', 'data', 'media', 'trust', 'media', 'trust', 'discovery', 'comms', 'data'])[1 + e % 12],
  (150 + 100 * (e % 12 / 3)) * (ARRAY[1, 2, 2, 2, 5, 1, 1, 20])[1 + e / 12],
  e / 12 = 5
FROM (SELECT n::int - 1 AS e FROM generate_series({{first}}, {{last}}) AS numbers (n) WHERE n <= 96) AS listed;
