-- Trips are numbered in order of time over 180 days. A rider has about four, and most receipts occur once.
INSERT INTO trips
SELECT
  1 + (n * 1327217885 % 2147483647) % 32,
  n,
  timestamptz '2026-06-19 22:00:00+00' + floor(180 * (least(1, n::float8 / {{rows}}) - 1) * 86400000) * interval '1 millisecond',
  CASE WHEN random() < 0.66 THEN 'rides' ELSE 'delivery' END,
  CASE WHEN random() < 0.88 THEN 'completed' ELSE 'canceled' END,
  1 + floor({{rows}} * 0.3 * power(random(), 1.3))::bigint,
  (4 + 40 * random())::numeric(10,2),
  'receipt-' || to_hex(1048576 + floor({{rows}} * 4.0 * random())::bigint * 7919)
FROM (SELECT n::bigint AS n FROM generate_series({{first}}, {{last}}) AS numbers (n)) AS trips;
