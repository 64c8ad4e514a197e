-- Six months of trade, in the order of the keys. Twelve lines share a receipt, and a few articles and members make much of the trade.
-- Each of a to g is uniform in [0, 1): a to d belong to the receipt, and the others to the line.
INSERT INTO sales
SELECT
  n,
  r,
  timestamptz '2026-10-20 16:00:00+00' - (1 - least(r * 12.0::float8 / {{rows}}, 1)) * interval '4368 hours' - (floor(d * d * 600) * interval '1 minute'),
  1 + floor(400 * a * sqrt(a))::int,
  1 + r % 14,
  CASE WHEN b < 0.55 THEN (1 + floor(400 * a * sqrt(a))::int) * 100 + r % 37 END,
  CASE WHEN c < 0.7 THEN 7000000 + floor(power(c / 0.7, 2) * ({{rows}} / 25))::bigint END,
  CASE WHEN c < 0.7 THEN date '2023-01-01' + (floor(power(c / 0.7, 2) * ({{rows}} / 25))::bigint * 7919 % 1200)::int END,
  1 + floor(power(e, 3) * greatest({{rows}} / 400, 1))::int,
  CASE WHEN b < 0.55 THEN 'till' WHEN b < 0.82 THEN 'self_checkout' WHEN b < 0.93 THEN 'delivery' ELSE 'collect' END,
  CASE WHEN r % 20 < 11 THEN 'card' WHEN r % 20 < 16 THEN 'wallet' WHEN r % 20 < 19 THEN 'cash' ELSE 'voucher' END,
  (CASE WHEN n % 61 = 0 THEN -1 WHEN n % 7 = 0 THEN 0.1 + 2 * g ELSE 1 + floor(power(g, 6) * 6) END)::numeric(8,3),
  ((CASE WHEN n % 61 = 0 THEN -1 ELSE 1 END) * (0.4 + exp(3.6 * f * f)))::numeric(10,2),
  (CASE WHEN g < 0.22 THEN exp(3.6 * f * f) * g * 2 ELSE 0 END)::numeric(10,2),
  ((CASE WHEN n % 61 = 0 THEN -1 ELSE 1 END) * (0.4 + exp(3.6 * f * f)) * (0.55 + 0.3 * e))::numeric(10,4),
  CASE WHEN g < 0.22 THEN (ARRAY['BOGOF', 'MULTI', 'CARD', 'CLEAR'])[1 + n % 4] || '-' || lpad(floor(power(e, 2) * 300)::text, 3, '0') END,
  CASE WHEN n % 61 = 0 THEN (ARRAY['damaged', 'out of date', 'wrong item', 'changed mind', 'price dispute'])[1 + floor(g * g * 5)::int] END,
  b >= 0.82 AND n % 17 = 0,
  CASE WHEN b >= 0.82 THEN 8 - 25 * ln(1 - g) END,
  CASE WHEN n % 11 = 0 THEN ARRAY['age_check'] WHEN n % 29 = 0 THEN ARRAY['keyed_in', 'override'] WHEN n % 7 = 0 THEN ARRAY['weighed'] ELSE '{}'::text[] END,
  CASE WHEN b >= 0.82 THEN jsonb_build_object('app', (ARRAY['ios', 'android', 'web'])[1 + r % 3], 'slot', 7 + r % 15,
    'found_by', (ARRAY['search', 'favourites', 'aisle', 'offer', 'recipe'])[1 + floor(f * 5)::int]) END
FROM (
  SELECT n, n / 12 AS r,
    (hashtext('a' || n / 12) & 16777215) / 16777216.0::float8 AS a,
    (hashtext('b' || n / 12) & 16777215) / 16777216.0::float8 AS b,
    (hashtext('c' || n / 12) & 16777215) / 16777216.0::float8 AS c,
    (hashtext('d' || n / 12) & 16777215) / 16777216.0::float8 AS d,
    (hashtext('e' || n) & 16777215) / 16777216.0::float8 AS e,
    (hashtext('f' || n) & 16777215) / 16777216.0::float8 AS f,
    (hashtext('g' || n) & 16777215) / 16777216.0::float8 AS g
  FROM generate_series({{first}}::bigint, {{last}}::bigint) n
) u;

INSERT INTO products
SELECT n, 'Article ' || upper(left(md5('sku' || n), 8)),
  (ARRAY['Produce', 'Dairy', 'Bakery', 'Meat', 'Frozen', 'Pantry', 'Drinks', 'Household'])[1 + n % 8],
  (ARRAY['Produce', 'Dairy', 'Bakery', 'Meat', 'Frozen', 'Pantry', 'Drinks', 'Household'])[1 + n % 8] || ' ' || (1 + n / 8 % 15),
  'Brand ' || (1 + n * 31 % 900), n % 5 = 0, 0.5 + n * 37 % 2000 / 100.0
FROM generate_series({{first}}, {{last}}) n;

INSERT INTO stores
SELECT n, 'Store ' || lpad(n::text, 3, '0'),
  (ARRAY['North', 'South', 'East', 'West', 'Central', 'Islands'])[1 + n % 6],
  CASE WHEN n <= 40 THEN 'hypermarket' WHEN n <= 220 THEN 'supermarket' ELSE 'express' END,
  (ARRAY['Europe/London', 'Europe/Paris', 'Europe/Athens'])[1 + n % 3],
  date '2010-01-01' + n * 15, 9000 - n * 21, 400000 - n * 800
FROM generate_series({{first}}, {{last}}) n
WHERE n <= 400;
