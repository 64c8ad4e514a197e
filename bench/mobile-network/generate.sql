-- Every value follows from the row's number. Subscribers, cells and handsets have power laws, and volumes and durations are near log-normal.
-- The records cover 90 days, with more of them lately and in the evening. One cell in 53 drops many calls, and 3% of the records are from abroad.
INSERT INTO usage_records
SELECT subscriber_id, n,
  timestamptz '2026-11-18 00:00:00+00' - floor(90 * power(u_day, 1.25)) * interval '1 day' - interval '1 day'
    + floor(86400 * power(u_hour, 0.62)) * interval '1 second',
  service,
  CASE WHEN service = 'data' OR u_kind < 0.56 THEN 'out' ELSE 'in' END,
  CASE WHEN u_radio < 0.02 THEN '2G' WHEN u_radio < 0.07 THEN '3G' WHEN u_radio < 0.11 AND service <> 'data' THEN 'WiFi'
    WHEN u_radio < 0.58 OR handset_id % 3 = 0 THEN '4G' ELSE '5G' END,
  CASE WHEN NOT roaming THEN cell_id END,
  handset_id,
  CASE WHEN person % 100 < 27 THEN 'Pay As You Go' WHEN person % 100 < 52 THEN 'Smart 20' WHEN person % 100 < 70 THEN 'Unlimited'
    WHEN person % 100 < 82 THEN 'Family Share' WHEN person % 100 < 91 THEN 'Business Pro' WHEN person % 100 < 96 THEN 'Student'
    WHEN person % 100 < 99 THEN 'Home Router' ELSE 'Legacy Talk' END,
  person % 100 < 27,
  date '2026-08-15' - floor(3600 * power((person % 9973) / 9973.0::float8, 2))::integer,
  CASE WHEN roaming THEN (ARRAY['214', '208', '262', '222', '310', '286', '268', '202', '424', '520', '404', '440'])[1 + floor(12 * power(u_place, 2.2))::integer]
    || '0' || (1 + n % 4)::text END,
  CASE WHEN service <> 'data' THEN
    CASE WHEN u_app < 0.71 THEN '+447' WHEN u_app < 0.88 THEN '+442' WHEN u_app < 0.92 THEN '+44800' WHEN u_app < 0.925 THEN '+449'
      WHEN u_app < 0.95 THEN '+48' WHEN u_app < 0.97 THEN '+91' WHEN u_app < 0.985 THEN '+1' WHEN u_app < 0.998 THEN '+234' ELSE '+882' END
    || lpad(((person + floor(40 * power(u_place, 3))::bigint * 7919) % 100000000)::text, 8, '0') END,
  CASE WHEN service = 'data' THEN
    CASE WHEN u_kind < 0.84 THEN 'internet.mobile.example' WHEN u_kind < 0.93 THEN 'ims' WHEN u_kind < 0.97 THEN 'tether.mobile.example'
      ELSE 'corp' || (person % 60)::text || '.vpn.example' END END,
  CASE WHEN service = 'data' AND u_app < 0.94 THEN
    (ARRAY['social', 'messaging', 'web', 'streaming', 'music', 'maps', 'cloud backup', 'gaming', 'mail', 'software update', 'file sharing'])
      [1 + floor(11 * power(u_app / 0.94, 1.9))::integer] END,
  duration_s,
  bytes_down,
  floor(bytes_down * (0.02 + 0.5 * power(u_place, 4)))::bigint,
  CASE WHEN service <> 'sms' THEN floor(CASE WHEN service = 'voice' THEN 900 ELSE 70 END * exp(0.6 * bell + 2 * power(u_kind, 30)))::integer END,
  CASE WHEN NOT roaming AND u_kind < 0.97 THEN (-74 - cell_id % 17 - floor(36 * u_signal))::smallint END,
  CASE WHEN service = 'data' THEN round((exp(3.4 - 2.2 * u_signal - 0.4 * bell + CASE WHEN u_radio < 0.07 THEN -3 ELSE u_radio END))::numeric, 2)::float8 END,
  CASE WHEN service = 'voice' AND duration_s > 0 THEN round((4.5 - 2.6 * power(u_signal, 5) - 0.5 * u_place)::numeric, 2)::real END,
  floor(power(u_place, 5) * least(duration_s, 900) / 40)::smallint,
  CASE WHEN service = 'voice' AND duration_s = 0 THEN (ARRAY[17, 19, 19, 21, 34])[1 + (n % 5)::integer]
    WHEN u_cause < 0.006 + 0.03 * power(u_signal, 6) + CASE WHEN cell_id % 53 = 0 THEN 0.09 ELSE 0 END THEN (ARRAY[41, 41, 38, 47, 102])[1 + (n % 5)::integer]
    WHEN u_cause > 0.95 THEN 31 ELSE 16 END,
  round((CASE WHEN person % 100 < 27 OR roaming OR u_cause > 0.9 THEN units * CASE WHEN roaming THEN 0.11 ELSE 0.03 END ELSE 0 END)::numeric, 4),
  round((units * CASE WHEN roaming THEN 0.045 ELSE 0.0011 END)::numeric, 6),
  CASE WHEN person % 11 < 5 THEN '{}' WHEN person % 11 < 7 THEN '{data_boost}' WHEN person % 11 = 7 THEN '{social_pass,data_boost}'
    WHEN person % 11 = 8 THEN '{roam_europe}' WHEN person % 11 = 9 THEN '{world_minutes,roam_europe}' ELSE '{social_pass,music_pass,night_owl}' END::text[],
  ('{"status": "' || CASE WHEN u_rating < 0.955 THEN 'rated' WHEN u_rating < 0.98 THEN 'rerated' WHEN u_rating < 0.995 THEN 'suspended' ELSE 'rejected' END
    || '", "node": "ocs-' || (1 + person % 8)::text || '", "lag_s": ' || floor(2 + 4000 * power(u_rating, 24))::integer::text
    || CASE WHEN u_rating >= 0.98 THEN ', "error": "' || (ARRAY['no tariff', 'no tariff', 'duplicate', 'unknown prefix', 'late file'])[1 + (n % 5)::integer] || '"' ELSE '' END
    || CASE WHEN person % 7 = 0 THEN ', "promo": {"code": "AUT' || (person % 23)::text || '", "percent": ' || (5 * (1 + person % 4))::text || '}' ELSE '' END
    || '}')::jsonb
FROM (
  SELECT *, CASE service WHEN 'data' THEN bytes_down / 4e6::float8 WHEN 'voice' THEN ceil(duration_s / 60.0::float8) ELSE 1 END AS units
  FROM (
    SELECT *,
      CASE WHEN service = 'sms' OR (service = 'voice' AND u_cause > 0.8) THEN 0 WHEN service = 'voice' THEN ceil(exp(4.2 + 1.2 * bell))
        ELSE ceil(exp(5.3 + 1.1 * bell)) END::integer AS duration_s,
      CASE WHEN service = 'data' THEN floor(exp(13.6 + 2.1 * bell)) ELSE 0 END::bigint AS bytes_down,
      1 + floor(greatest({{rows}} / 400, 1) * power(CASE WHEN u_home < 0.7 THEN (person % 100003) / 100003.0::float8 ELSE u_place END, 2.4))::integer AS cell_id,
      1 + floor(greatest({{rows}} / 400, 1) * power((person % 99991) / 99991.0::float8, 7))::integer AS handset_id,
      u_home > 0.97 AS roaming
    FROM (
      SELECT *, abs(hashtext('person' || subscriber_id)::bigint) AS person,
        CASE WHEN u_service < 0.68 THEN 'data' WHEN u_service < 0.9 THEN 'voice' ELSE 'sms' END AS service,
        0.55 * ln((u_size + 0.0002) / (1.0002 - u_size)) AS bell
      FROM (
        SELECT n,
          10000000 + floor(greatest({{rows}} / 10, 1) * power(hashtext('a' || n) / 4294967296.0::float8 + 0.5, 2.1))::bigint * 7919 % greatest({{rows}} / 10, 1) AS subscriber_id,
          hashtext('b' || n) / 4294967296.0::float8 + 0.5 AS u_day,
          hashtext('c' || n) / 4294967296.0::float8 + 0.5 AS u_hour,
          hashtext('d' || n) / 4294967296.0::float8 + 0.5 AS u_service,
          hashtext('e' || n) / 4294967296.0::float8 + 0.5 AS u_kind,
          hashtext('f' || n) / 4294967296.0::float8 + 0.5 AS u_radio,
          hashtext('g' || n) / 4294967296.0::float8 + 0.5 AS u_place,
          hashtext('h' || n) / 4294967296.0::float8 + 0.5 AS u_app,
          hashtext('i' || n) / 4294967296.0::float8 + 0.5 AS u_size,
          hashtext('j' || n) / 4294967296.0::float8 + 0.5 AS u_signal,
          hashtext('k' || n) / 4294967296.0::float8 + 0.5 AS u_cause,
          hashtext('l' || n) / 4294967296.0::float8 + 0.5 AS u_rating,
          hashtext('m' || n) / 4294967296.0::float8 + 0.5 AS u_home
        FROM generate_series({{first}}::bigint, {{last}}::bigint) AS numbers(n)
      ) draws
    ) people
  ) volumes
) priced;

INSERT INTO cells
SELECT n, 'S' || lpad(((n + 2) / 3)::text, 5, '0') || '-' || chr(65 + (n % 3)::integer), 'S' || lpad(((n + 2) / 3)::text, 5, '0'),
  region, region || ' ' || lpad((1 + site % 37)::text, 2, '0'),
  CASE WHEN site % 10 < 5 THEN 'Norvik' WHEN site % 10 < 9 THEN 'Altai' ELSE 'OpenRAN' END,
  (ARRAY[700, 800, 1800, 1800, 2100, 2600, 3500])[1 + (n % 7)::integer],
  CASE WHEN site % 13 < 5 THEN 'urban' WHEN site % 13 < 9 THEN 'suburban' WHEN site % 13 < 12 THEN 'rural' ELSE 'motorway' END,
  50.5 + (site % 7001) / 1000.0::float8, -5 + (site % 6007) / 1000.0::float8,
  CASE WHEN site % 9 < 2 THEN date '2026-11-10' - (site % 120)::integer END
FROM (
  SELECT n, site, (ARRAY['Capital', 'South East', 'Midlands', 'North West', 'North East', 'South West', 'Coast', 'Highlands'])
    [1 + floor(8 * power((site % 1009) / 1009.0::float8, 1.7))::integer] AS region
  FROM (SELECT n, abs(hashtext('site' || (n + 2) / 3)::bigint) AS site FROM generate_series({{first}}::bigint, {{last}}::bigint) AS numbers(n)) sites
) placed;

INSERT INTO handsets
SELECT n, maker, maker || ' ' || chr(65 + (h % 26)::integer) || (n % 997)::text || (ARRAY['', '', ' Pro', ' Lite', ' Max'])[1 + (h % 5)::integer],
  CASE WHEN maker = 'Pomona' THEN 'pOS ' || (15 + h % 5)::text WHEN maker = 'Modemix' THEN 'embedded' ELSE 'Droid ' || (11 + h % 6)::text END,
  n % 3 <> 0, 59.99 + (h % 125) * 10, date '2026-09-01' - (h % 2500)::integer
FROM (
  SELECT n, h, (ARRAY['Pomona', 'Hansol', 'Redleaf', 'Pixelworks', 'Motiva', 'Onyx', 'Fjord', 'Modemix'])
    [1 + floor(8 * power((h % 1013) / 1013.0::float8, 2.3))::integer] AS maker
  FROM (SELECT n, abs(hashtext('handset' || n)::bigint) AS h FROM generate_series({{first}}::bigint, {{last}}::bigint) AS numbers(n)) drawn
) made;
