-- Thirteen weeks of scans that grow towards the December peak, busiest in the American daytime and in midweek.
-- Eight scans share a parcel. Each u_ column is uniform in [0, 1): those from p belong to the parcel, those from s to the scan.
-- A scan's type is drawn by itself, so a parcel may have missed or repeated scans. Facility 7 has many exceptions, and firmware 4.9.2 uploads late.
INSERT INTO scans
SELECT
  md5('scan' || n)::uuid,
  'PX' || lpad((parcel * 7919 % 999999999989)::text, 12, '0') || 'US',
  scanned_at,
  scan_type,
  facility_id,
  1 + floor(240 * power(u_origin, 3))::int,
  floor(power(greatest({{rows}} / 400, 1)::float8, u_shipper))::int,
  service_id::smallint,
  CASE WHEN u_type < 0.11 OR u_type >= 0.72 THEN facility_id * 1000 + floor(150 * u_courier * u_courier)::int END,
  CASE WHEN service_id < 7 THEN 'US' ELSE (ARRAY['CA','MX','GB','DE','AU','JP','FR','BR','KR','NL'])[1 + floor(10 * power(u_dest, 3))::int] END,
  CASE WHEN service_id < 7 THEN lpad((1001 + floor(30000 * u_dest * u_dest)::int * 7907 % 98000)::text, 5, '0') END,
  CASE WHEN service_id NOT IN (2, 7) THEN date_trunc('hour', scanned_at + (target_hours * 60 - minutes) * interval '1 minute') END,
  minutes,
  round((0.2 - ln(1 - u_lag) * CASE WHEN u_device >= 0.9 THEN 25 ELSE 2 END + CASE WHEN u_lag > 0.985 THEN 7200 * u_note ELSE 0 END) * 1000) / 1000,
  (CASE WHEN u_type < 0.72 THEN NULL WHEN u_attempt < 0.92 THEN 1 WHEN u_attempt < 0.985 THEN 2 ELSE 3 END)::smallint,
  CASE WHEN scan_type = 'EXCEPTION' THEN
    (ARRAY['NOT_HOME','BAD_ADDRESS','MISSORT','WEATHER','NO_ACCESS','CLOSED','DAMAGED','REFUSED','HELD','LOST'])[1 + floor(10 * power(u_reason, 2.5))::int] END,
  CASE WHEN u_weighed >= 0.07 THEN round(kg::numeric, 2) END,
  CASE WHEN scan_type = 'DELIVERED' THEN round(((ARRAY[8,5,14,11,29,48,24,62])[service_id] * (1 + kg * 0.11))::numeric, 2) END,
  CASE WHEN scan_type = 'DELIVERED' AND u_handling >= 0.55 THEN round((2.5 + 45 * power(u_handling, 30))::numeric, 2) END,
  CASE WHEN u_handling < 0.55 THEN NULL
       WHEN u_handling < 0.82 THEN ARRAY['residential']
       WHEN u_handling < 0.90 THEN ARRAY['residential','signature']
       WHEN u_handling < 0.95 THEN ARRAY['fragile']
       WHEN u_handling < 0.98 THEN ARRAY['oversize']
       WHEN u_handling < 0.995 THEN ARRAY['cold','signature']
       ELSE ARRAY['hazmat','signature','fragile'] END,
  CASE WHEN u_device >= 0.06 THEN jsonb_build_object(
    'model', CASE WHEN u_type >= 0.11 AND u_type < 0.72 AND u_courier < 0.8 THEN 'tunnel' WHEN u_device < 0.6 THEN 'HX58' WHEN u_device < 0.85 THEN 'HX40' ELSE 'RS6' END,
    'fw', CASE WHEN u_device < 0.7 THEN '5.2.0' WHEN u_device < 0.9 THEN '5.1.4' ELSE '4.9.2' END) END,
  CASE WHEN scan_type = 'DELIVERED' AND u_note < 0.7 THEN
         (ARRAY['Left at front door','Left at front door','Handed to resident','Left in mail room','Parcel locker','Left with neighbor','left on back porch'])[1 + floor(u_note * 10)::int]
       WHEN scan_type = 'EXCEPTION' AND u_note < 0.6 THEN
         (ARRAY['No answer, card left','Gate code needed','Box crushed at corner','Label wet, unreadable','Dog in yard','Carton LEAKING'])[1 + floor(u_note * 10)::int] || ', case ' || (n % 900000 + 100000) END
FROM (
  SELECT shaped.*,
    timestamptz '2026-09-09 18:00:00+00' + floor((days - 0.7 * sin(2 * pi() * days) / (2 * pi())) * 86400) * interval '1 second' AS scanned_at,
    CASE WHEN u_exception < CASE WHEN facility_id = 7 THEN 0.09 ELSE 0.022 END THEN 'EXCEPTION'
         WHEN u_type < 0.11 THEN 'PICKUP' WHEN u_type < 0.33 THEN 'ARRIVED' WHEN u_type < 0.52 THEN 'SORTED' WHEN u_type < 0.72 THEN 'DEPARTED'
         WHEN u_type < 0.865 THEN 'OUT_FOR_DELIVERY' WHEN u_type < 0.996 THEN 'DELIVERED' ELSE 'RETURNED' END AS scan_type,
    (ARRAY[120,168,48,72,24,16,240,96])[service_id] AS target_hours,
    floor((ARRAY[120,168,48,72,24,16,240,96])[service_id] * 60 * least(1, greatest(0, u_type - 0.11) / 0.755) * (0.45 - 0.2 * ln(1 - u_transit)))::int AS minutes
  FROM (
    SELECT drawn.*,
      x - 0.5 * sin(2 * pi() * x / 7) * 7 / (2 * pi()) AS days,
      1 + floor(240 * power(u_facility, 2.2))::int AS facility_id,
      CASE WHEN u_service < 0.5 THEN 1 WHEN u_service < 0.68 THEN 2 WHEN u_service < 0.8 THEN 3 WHEN u_service < 0.86 THEN 4
           WHEN u_service < 0.93 THEN 5 WHEN u_service < 0.94 THEN 6 WHEN u_service < 0.98 THEN 7 ELSE 8 END AS service_id,
      least(70, 0.05 + 1.4 * power(u_weight / (1 - u_weight), 0.65)) AS kg
    FROM (
      SELECT n, parcel, 91 * power(least(n::float8 / {{rows}}, 1), 0.87) AS x,
        ((p * 795425564 + 20246633) % 2147483629 * p % 2147483647)::float8 / 2147483647 AS u_origin,
        ((p * 947876999 + 87366946) % 2147483629 * p % 2147483647)::float8 / 2147483647 AS u_shipper,
        ((p * 203694312 + 9722233) % 2147483629 * p % 2147483647)::float8 / 2147483647 AS u_service,
        ((p * 1863673106 + 71924865) % 2147483629 * p % 2147483647)::float8 / 2147483647 AS u_dest,
        ((p * 302142728 + 49081935) % 2147483629 * p % 2147483647)::float8 / 2147483647 AS u_weight,
        ((p * 1351527726 + 7784483) % 2147483629 * p % 2147483647)::float8 / 2147483647 AS u_weighed,
        ((p * 1189709946 + 28816302) % 2147483629 * p % 2147483647)::float8 / 2147483647 AS u_handling,
        ((p * 180521324 + 11535642) % 2147483629 * p % 2147483647)::float8 / 2147483647 AS u_transit,
        ((s * 1031247021 + 56126116) % 2147483629 * s % 2147483647)::float8 / 2147483647 AS u_type,
        ((s * 250013383 + 32301241) % 2147483629 * s % 2147483647)::float8 / 2147483647 AS u_facility,
        ((s * 294804716 + 73960310) % 2147483629 * s % 2147483647)::float8 / 2147483647 AS u_courier,
        ((s * 1011648019 + 7933677) % 2147483629 * s % 2147483647)::float8 / 2147483647 AS u_lag,
        ((s * 1875651415 + 75893910) % 2147483629 * s % 2147483647)::float8 / 2147483647 AS u_device,
        ((s * 365862673 + 29962626) % 2147483629 * s % 2147483647)::float8 / 2147483647 AS u_attempt,
        ((s * 1454258844 + 84212661) % 2147483629 * s % 2147483647)::float8 / 2147483647 AS u_exception,
        ((s * 1351976312 + 8302983) % 2147483629 * s % 2147483647)::float8 / 2147483647 AS u_reason,
        ((s * 1339319143 + 78590039) % 2147483629 * s % 2147483647)::float8 / 2147483647 AS u_note
      FROM (
        SELECT n, parcel, (n * 48271 + 11) % 2147483647 * 69621 % 2147483647 AS s, (parcel * 16807 + 29) % 2147483647 * 39373 % 2147483647 AS p
        FROM (
          SELECT g::bigint AS n, g::bigint / (8 * greatest({{rows}} / 200, 1)) * greatest({{rows}} / 200, 1) + g % greatest({{rows}} / 200, 1) AS parcel
          FROM generate_series({{first}}, {{last}}) AS g
        ) AS numbered
      ) AS seeded
    ) AS drawn
  ) AS shaped
) AS timed;

-- The network has 240 buildings, at 96,000 scans or more. Low numbers are the busiest.
INSERT INTO facilities
SELECT n,
  (ARRAY['MEM','EWR','CHI','LAX','DFW','ATL','DEN','SEA'])[1 + (n - 1) % 8] || '-' || lpad(n::text, 3, '0'),
  CASE WHEN n <= 12 THEN 'hub' WHEN n <= 60 THEN 'sort center' ELSE 'depot' END,
  (ARRAY['South','Northeast','Midwest','West','South','Southeast','Mountain','West'])[1 + (n - 1) % 8],
  'America/' || (ARRAY['Chicago','New_York','Chicago','Los_Angeles','Chicago','New_York','Denver','Los_Angeles'])[1 + (n - 1) % 8],
  round(300000 / sqrt(n::float8))::int
FROM generate_series({{first}}, {{last}}) AS n
WHERE n <= 240;

-- A few national accounts send a large part of all parcels.
INSERT INTO shippers
SELECT n,
  (ARRAY['Alder','Brightway','Cobalt','Dunmore','Evergreen','Foxglove','Granite'])[1 + n % 7] || ' ' || (ARRAY['Supply','Direct','Goods','Trading','Outlet'])[1 + n % 5] || ' ' || n,
  CASE WHEN n <= 20 THEN 'national' WHEN n <= 150 THEN 'enterprise' WHEN n % 4 = 0 THEN 'mid-market' ELSE 'small business' END,
  (ARRAY['retail','retail','apparel','electronics','retail','health','apparel','auto parts','food','industrial',NULL])[1 + n % 11],
  CASE WHEN n <= 20 THEN 0.3 WHEN n <= 150 THEN 0.15 ELSE 0 END + n % 9 * 0.01,
  date '2026-09-01' - (n * 37 % 3650)::int
FROM generate_series({{first}}, {{last}}) AS n;

INSERT INTO services
SELECT n,
  (ARRAY['Ground','Economy','Two Day','Three Day','Overnight','Overnight Early','World Saver','World Express'])[n],
  CASE WHEN n <= 2 THEN 'ground' WHEN n <= 6 THEN 'express' ELSE 'international' END,
  (ARRAY[120,168,48,72,24,16,240,96])[n],
  n IN (3, 5, 6, 8)
FROM generate_series({{first}}, {{last}}) AS n
WHERE n <= 8;
