-- Trips are numbered in order of time over 180 days, with growth, a daily cycle and a weekly one. The key depends only on
-- the number, and the rest is drawn anew for each load. Driver d works in city 1 + (d - 1) % 32.
INSERT INTO trips
SELECT
  city_id,
  n,
  requested_at,
  CASE WHEN status <> 'no_driver' THEN requested_at + match_seconds * interval '1 second' END,
  CASE WHEN status IN ('completed', 'in_progress') THEN requested_at + (match_seconds + wait_seconds) * interval '1 second' END,
  CASE WHEN status = 'completed' THEN requested_at + (match_seconds + wait_seconds + ride_seconds) * interval '1 second' END,
  vertical,
  product,
  status,
  CASE status
    WHEN 'rider_canceled' THEN
      (ARRAY['wait_too_long', 'changed_plans', 'driver_not_moving', 'wrong_address', 'price'])[1 + floor(6 * u_text * u_text)::int]
    WHEN 'driver_canceled' THEN
      (ARRAY['rider_no_show', 'pickup_too_far', 'cannot_stop', 'vehicle_issue', 'felt_unsafe'])[1 + floor(5 * u_text * u_text)::int]
  END,
  rider_id,
  date '2026-06-19' - ceil(900 * (1 - rider_id::float8 / riders))::int,
  CASE WHEN status <> 'no_driver' THEN city_id + 32 * floor(({{rows}} / 400 / 32) * power(random(), 1.7))::bigint END,
  CASE WHEN rider_id % 14 = 0 AND vertical = 'rides' THEN 1 + floor(6000 * power((rider_id % 9973)::float8 / 9973, 4))::int END,
  CASE WHEN product IN ('food', 'grocery') THEN
    (ARRAY['Golden', 'Casa', 'Urban', 'Little', 'Green', 'Big Sky', 'Mama''s', 'Harbor', 'Lucky', 'Sol', 'Corner'])[1 + merchant % 11]
    || CASE WHEN product = 'grocery' THEN ' Market' ELSE
      (ARRAY[' Burger', ' Pizza', ' Tacos', ' Sushi', ' Wok', ' Chicken', ' Café', ' Curry', ' Bakery'])[1 + merchant % 9] END
    || ' #' || (merchant * 32 + city_id)::text
  END,
  city_id * 1000 + zone,
  city_id * 1000 + floor(150 * power(random(), 1.8))::int,
  CASE WHEN zone = 0 THEN 'International Airport, Terminal ' || (1 + n % 4)::text ELSE
    (1 + floor(4000 * power(random(), 2))::int)::text || ' '
    || (ARRAY['Main', 'Market', 'Central', 'Park', 'Union', 'Lake', 'San Martín', 'University', 'Station', 'Oak', 'River',
              'Independencia', 'Hill', 'King', 'Santa Clara', 'Mill', 'Stadium', 'Cedar', 'Liberdade'])[1 + zone % 19]
    || (ARRAY[' St', ' Ave', ' Blvd', ' Rd', ' Plaza', ' Way', ' Dr', ' Ln'])[1 + zone / 19]
  END,
  (ARRAY[40.71, -23.55, 19.43, 34.05, 41.88, 43.65, -22.91, 37.77, 4.71, 25.76, 38.91, -12.05, 33.75, 42.36, -33.45, 32.78,
           29.76, 20.67, 47.61, 45.50, 39.95, -19.92, 25.69, 33.45, 39.74, 6.24, 36.17, 30.27, -8.05, 36.16, 45.42, -3.12])[city_id]::float8
    + 0.015 * sqrt(zone::float8) * sin(zone::float8) + 0.01 * (random() - 0.5),
  (ARRAY[-74.01, -46.63, -99.13, -118.24, -87.63, -79.38, -43.17, -122.42, -74.07, -80.19, -77.04, -77.04, -84.39, -71.06,
           -70.67, -96.80, -95.37, -103.35, -122.33, -73.57, -75.17, -43.94, -100.32, -112.07, -104.99, -75.58, -115.14,
           -97.74, -34.88, -86.78, -75.70, -60.02])[city_id]::float8
    + 0.018 * sqrt(zone::float8) * cos(zone::float8) + 0.01 * (random() - 0.5),
  CASE WHEN status = 'completed' THEN km END,
  eta,
  surge::numeric(3,1),
  CASE WHEN status = 'completed' THEN price WHEN status = 'rider_canceled' AND u_tip < 0.25 THEN 5 END::numeric(10,2),
  CASE WHEN status = 'completed' AND u_promo < 0.14 THEN least(10, price * (0.1 + 2 * u_promo)) END::numeric(10,2),
  CASE WHEN status = 'completed' AND u_tip < CASE vertical WHEN 'rides' THEN 0.24 ELSE 0.58 END
    THEN 0.5 + price * (0.05 + 0.18 * random()) END::numeric(10,2),
  CASE WHEN status = 'completed' THEN price * (0.62 + 0.18 * random()) END::numeric(10,2),
  CASE WHEN status = 'completed' AND u_rating < CASE vertical WHEN 'rides' THEN 0.008 ELSE 0.03 END
    THEN price * least(1, 0.2 + random()) END::numeric(10,2),
  CASE
    WHEN u_promo < 0.12 THEN
      (ARRAY['WELCOME', 'COMEBACK', 'WEEKEND', 'LUNCH', 'COMMUTE', 'GAMEDAY', 'LATE'])[1 + floor(7 * power(random(), 2))::int]
      || (10 + 5 * floor(u_promo * 40)::int)::text
    WHEN u_promo < 0.14 THEN 'REF-' || upper(to_hex(1048576 + rider_id * 7919 % 15000000))
  END,
  CASE
    WHEN rider_id % 14 = 0 AND vertical = 'rides' THEN 'invoice'
    WHEN latin AND rider_id % 100 < 30 THEN 'cash'
    WHEN rider_id % 100 < 68 THEN 'card'
    WHEN rider_id % 100 < 90 THEN 'wallet'
    WHEN rider_id % 100 < 98 THEN 'bank_transfer'
    ELSE 'gift_card'
  END,
  CASE WHEN status = 'completed' THEN
    CASE WHEN u_pay < 0.003 THEN 'chargeback' WHEN u_pay < 0.018 THEN 'failed' WHEN u_pay < 0.03 THEN 'pending' ELSE 'settled' END
  END,
  rider_id % 11 < 2,
  CASE WHEN status = 'completed' THEN
    CASE WHEN u_rating < 0.015 THEN 1 WHEN u_rating < 0.025 THEN 2 WHEN u_rating < 0.05 THEN 3 WHEN u_rating < 0.12 THEN 4
      WHEN u_rating < 0.58 THEN 5 END
  END::smallint,
  CASE
    WHEN status <> 'completed' THEN NULL
    WHEN u_rating < 0.04 THEN
      CASE vertical
        WHEN 'rides' THEN
          (ARRAY['Driver was late and did not answer my messages', 'Took a much longer route than the app showed',
                 'The car was dirty and smelled of smoke', 'I was overcharged for this ride', 'Rude when I asked to turn the music down',
                 'Speeding the whole way, I felt unsafe', 'Left my phone in the back seat', 'El conductor llegó muy tarde',
                 'He was texting and we nearly had an accident'])[1 + floor(9 * power(u_text, 1.5))::int]
        ELSE
          (ARRAY['Food arrived cold', 'Missing items again, no drinks in the bag', 'Order was very late', 'Left at the wrong door',
                 'Everything had spilled and the box was damaged', 'O pedido não chegou'])[1 + floor(6 * power(u_text, 1.5))::int]
      END
      || CASE WHEN u_pay < 0.4 THEN '. Waited ' || (5 + wait_seconds / 60)::text || ' minutes' ELSE '' END
      || (ARRAY['.', '!!', '. I want a refund.', '. Second time this month.', '. Support never replied.', ''])[1 + floor(6 * random())::int]
    WHEN u_rating BETWEEN 0.1 AND 0.16 THEN
      (ARRAY['Great driver', 'Fast and friendly', 'On time', 'Very polite and helped with my bags', 'Excelente servicio',
             'Tudo ótimo', 'Found us right away in the rain'])[1 + floor(7 * u_text * u_text)::int]
      || (ARRAY['', '!', ', thanks', '. Five stars.', ', would recommend'])[1 + floor(5 * random())::int]
  END,
  string_to_array(concat_ws(',',
    CASE WHEN zone = 0 THEN 'airport' END,
    CASE WHEN random() < 0.07 THEN 'scheduled' END,
    CASE WHEN random() < 0.12 THEN 'priority' END,
    CASE WHEN vertical = 'rides' AND random() < 0.05 THEN 'multi_stop' END,
    CASE WHEN vertical = 'rides' AND random() < 0.01 THEN 'pet' END,
    CASE WHEN vertical = 'delivery' AND random() < 0.55 THEN 'leave_at_door' END,
    CASE WHEN vertical = 'delivery' AND random() < 0.25 THEN 'batched' END,
    CASE WHEN km > 12 AND random() < 0.4 THEN 'toll' END,
    CASE WHEN random() < 0.004 THEN 'gps_anomaly' END), ','),
  ('{"app": {"platform": "' || CASE WHEN rider_id % 97 < 3 THEN 'web' WHEN rider_id % 97 < CASE WHEN latin THEN 80 ELSE 42 END
      THEN 'android' ELSE 'ios' END
    || '", "version": "8.' || greatest(0, floor(26 + day / 14 + 1.2 * ln(1 - random()))::int)::text || '.' || (rider_id % 3)::text
    || '"}, "dispatch": {"offers": ' || (1 + match_seconds / 15)::text
    || ', "nearby_drivers": ' || floor(24 * random() / surge)::int::text
    || '}, "risk_score": ' || floor(100 * power(random(), CASE WHEN u_pay < 0.018 THEN 1.2 ELSE 6 END::float8))::int::text
    || CASE WHEN rider_id % 13 < 4
      THEN ', "experiments": {"upfront_tip": "' || CASE WHEN rider_id % 13 < 2 THEN 'control' ELSE 'treatment' END || '"}' ELSE '' END
    || CASE WHEN status = 'completed' AND u_pay >= 0.003 AND u_pay < 0.018 THEN ', "decline_code": "'
      || (ARRAY['insufficient_funds', 'do_not_honor', 'expired', 'timeout', 'suspected_fraud'])[1 + floor(5 * u_text * u_text)::int]
      || '"' ELSE '' END
    || '}')::jsonb
FROM (
  SELECT *,
    timestamptz '2026-06-19 22:00:00+00' + floor(day * 86400000) * interval '1 millisecond' AS requested_at,
    1 + floor((riders - 1) * (1 + day / 900) * power(random(), 1.8))::bigint AS rider_id,
    CASE
      WHEN u_status < 0.02 * surge + 0.001 * city_id THEN 'no_driver'
      WHEN u_status > 0.96 - eta::float8 / 9000 THEN 'rider_canceled'
      WHEN u_status BETWEEN 0.5 AND 0.535 THEN 'driver_canceled'
      WHEN (day > -0.02 AND u_status < 0.4) OR u_status BETWEEN 0.6 AND 0.6002 THEN 'in_progress'
      ELSE 'completed'
    END AS status,
    (eta * (0.65 - 0.2 * ln((1 - random()) * (1 - random()))))::int AS wait_seconds,
    (120 + power(km, 0.85) * (130 + 130 * random()))::int AS ride_seconds,
    (4 + km * (1.2 + 0.5 * random())) * surge * CASE WHEN latin THEN 0.4 ELSE 1 END
      * CASE product WHEN 'shared' THEN 0.7 WHEN 'comfort' THEN 1.3 WHEN 'xl' THEN 1.6 WHEN 'premium' THEN 2.4
          WHEN 'food' THEN 3 WHEN 'grocery' THEN 7 ELSE 1 END AS price
  FROM (
    SELECT *,
      city_id IN (2, 3, 7, 9, 12, 15, 18, 22, 23, 26, 29, 32) AS latin,
      even_day - 0.085 * sin(2 * pi() * even_day) - 0.11 * sin(2 * pi() * even_day / 7) AS day,
      CASE WHEN u_product < 0.66 THEN 'rides' ELSE 'delivery' END AS vertical,
      CASE WHEN u_product < 0.45 THEN 'economy' WHEN u_product < 0.53 THEN 'comfort' WHEN u_product < 0.6 THEN 'shared'
        WHEN u_product < 0.64 THEN 'xl' WHEN u_product < 0.66 THEN 'premium' WHEN u_product < 0.92 THEN 'food'
        WHEN u_product < 0.975 THEN 'grocery' ELSE 'parcel' END AS product,
      CASE WHEN u_product >= 0.66 THEN 2.8 WHEN zone = 0 THEN 17 ELSE 5.5 END
        * exp(0.7 * sqrt(-2 * ln(1 - random())) * cos(2 * pi() * random())) AS km,
      least(5, greatest(1, round(10 * (0.5 + 0.15 * cos(2 * pi() * even_day) - 0.35 * ln(1 - random()))) / 10)) AS surge,
      (60 - (100 + 3 * city_id) * ln((1 - random()) * (1 - random())))::int AS eta,
      (2 - 18 * ln(1 - random()))::int AS match_seconds
    FROM (
      SELECT n::bigint AS n,
        floor(2 * power(17::float8, (n::bigint * 1327217885 % 2147483647)::float8 / 2147483647))::int - 1 AS city_id,
        180 * (power(least(1, n::float8 / {{rows}}), 0.92) - 1) AS even_day,
        {{rows}} / 4 + 2 AS riders,
        floor(150 * power(random(), 1.8))::int AS zone,
        floor(2500 * power(random(), 3))::int AS merchant,
        random() AS u_product, random() AS u_status, random() AS u_tip, random() AS u_promo,
        random() AS u_pay, random() AS u_rating, random() AS u_text
      FROM generate_series({{first}}, {{last}}) AS numbers (n)
    ) AS draws
  ) AS requests
) AS outcomes;

INSERT INTO drivers
SELECT
  n,
  (ARRAY['José', 'Maria', 'James', 'Ahmed', 'Ana', 'Luis', 'Wei', 'Priya', 'João', 'Michael', 'Fatima', 'Carlos', 'Grace'])[1 + (n % 13)::int]
    || ' ' || chr(65 + floor(26 * random())::int) || '.',
  (ARRAY['standard', 'silver', 'gold', 'diamond'])[1 + floor(4 * power(random(), 2.5))::int],
  (ARRAY['gasoline', 'gasoline', 'hybrid', 'electric'])[1 + floor(4 * power(random(), 2))::int],
  2026 - floor(7 * (random() + random()))::int,
  CASE WHEN random() < 0.22 THEN 'Fleet ' || lpad((1 + floor(120 * power(random(), 3))::int)::text, 3, '0') END,
  date '2025-12-20' - floor(2200 * power(random(), 2))::int
FROM generate_series({{first}}, {{last}}) AS numbers (n);

-- There are 32 cities at any size from 12,800 trips up.
INSERT INTO cities
SELECT city_id, name, country, region, timezone
FROM (VALUES
  (1, 'New York', 'US', 'US East', 'America/New_York'),
  (2, 'São Paulo', 'BR', 'Brazil', 'America/Sao_Paulo'),
  (3, 'Mexico City', 'MX', 'Mexico', 'America/Mexico_City'),
  (4, 'Los Angeles', 'US', 'US West', 'America/Los_Angeles'),
  (5, 'Chicago', 'US', 'US Central', 'America/Chicago'),
  (6, 'Toronto', 'CA', 'Canada', 'America/Toronto'),
  (7, 'Rio de Janeiro', 'BR', 'Brazil', 'America/Sao_Paulo'),
  (8, 'San Francisco', 'US', 'US West', 'America/Los_Angeles'),
  (9, 'Bogotá', 'CO', 'Andes', 'America/Bogota'),
  (10, 'Miami', 'US', 'US East', 'America/New_York'),
  (11, 'Washington', 'US', 'US East', 'America/New_York'),
  (12, 'Lima', 'PE', 'Andes', 'America/Lima'),
  (13, 'Atlanta', 'US', 'US East', 'America/New_York'),
  (14, 'Boston', 'US', 'US East', 'America/New_York'),
  (15, 'Santiago', 'CL', 'Andes', 'America/Santiago'),
  (16, 'Dallas', 'US', 'US Central', 'America/Chicago'),
  (17, 'Houston', 'US', 'US Central', 'America/Chicago'),
  (18, 'Guadalajara', 'MX', 'Mexico', 'America/Mexico_City'),
  (19, 'Seattle', 'US', 'US West', 'America/Los_Angeles'),
  (20, 'Montréal', 'CA', 'Canada', 'America/Toronto'),
  (21, 'Philadelphia', 'US', 'US East', 'America/New_York'),
  (22, 'Belo Horizonte', 'BR', 'Brazil', 'America/Sao_Paulo'),
  (23, 'Monterrey', 'MX', 'Mexico', 'America/Monterrey'),
  (24, 'Phoenix', 'US', 'US West', 'America/Phoenix'),
  (25, 'Denver', 'US', 'US West', 'America/Denver'),
  (26, 'Medellín', 'CO', 'Andes', 'America/Bogota'),
  (27, 'Las Vegas', 'US', 'US West', 'America/Los_Angeles'),
  (28, 'Austin', 'US', 'US Central', 'America/Chicago'),
  (29, 'Recife', 'BR', 'Brazil', 'America/Recife'),
  (30, 'Nashville', 'US', 'US Central', 'America/Chicago'),
  (31, 'Ottawa', 'CA', 'Canada', 'America/Toronto'),
  (32, 'Manaus', 'BR', 'Brazil', 'America/Manaus')
) AS listed (city_id, name, country, region, timezone)
WHERE city_id BETWEEN {{first}} AND {{last}};
