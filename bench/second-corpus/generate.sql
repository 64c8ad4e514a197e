INSERT INTO payments
SELECT md5('p' || n)::uuid,
  1 + (a % 1000) * (a % 1000) * (b % 1000) * ({{rows}} / 400) / 1000000000,
  CASE WHEN b % 11 <> 0 THEN 5000000000 + (c % 1000) * (d % 1000) * ({{rows}} / 5) / 1000000 END,
  timestamptz '2026-11-15 00:00:00+00' - age * interval '1 second',
  CASE WHEN c % 20 <> 0 THEN timestamp '2026-11-15 00:00:00' - (age + (d % 17 - 8) * 3600) * interval '1 second' END,
  CASE WHEN d % 100 < 82 THEN date '2026-11-15' - (age / 86400)::int + (a % 4)::int END,
  CASE WHEN d % 100 < 78 THEN 'succeeded' WHEN d % 100 < 82 THEN 'refunded' WHEN d % 100 < 95 THEN 'failed'
    WHEN d % 100 < 99 THEN 'pending' ELSE 'disputed' END,
  CASE WHEN c % 97 < 60 THEN 'card' WHEN c % 97 < 80 THEN 'wallet' WHEN c % 97 < 92 THEN 'bank_transfer'
    WHEN c % 97 < 96 THEN 'pay_later' ELSE 'crypto' END,
  (ARRAY['USD', 'EUR', 'GBP', 'JPY', 'BRL', 'INR'])[1 + (b % 13) * (b % 13) / 25],
  (ARRAY['US', 'DE', 'GB', 'FR', 'BR', 'IN', 'JP', 'CA', 'MX', 'NG', NULL])[1 + (a % 37) * (a % 37) / 125],
  ((b % 1009) * (c % 101) * (1 + (a % 53) / 52 * 40) + 50) * 0.01,
  CASE WHEN d % 100 < 82 THEN ((b % 1009) * (c % 101) * 3 + 3000) * 0.0001 END,
  CASE WHEN b % 13 > 4 THEN (5000000000 + a * 9973) * 0.0000000001 END,
  CASE WHEN c % 97 = 96 THEN (a * b * 999983) * 0.000000000000000001 + c % 5000 END,
  CASE WHEN a % 23 <> 0 THEN ((c % 1000) * (b % 997))::float8 / 997000 END,
  CASE WHEN c % 97 < 80 THEN (40 + (a % 211) * (d % 89) / 8.0)::real END,
  CASE WHEN c % 97 BETWEEN 92 AND 95 THEN 3 * (1 + a % 4) WHEN a % 3 = 0 THEN 1 END,
  a % 41 = 0,
  CASE WHEN c % 97 < 60 THEN b % 3 = 0 END,
  CASE WHEN c % 97 < 60 THEN decode(left(md5('c' || (c % 1000) * (d % 300)), 16), 'hex') END,
  CASE WHEN d % 100 BETWEEN 82 AND 94
    THEN (ARRAY['insufficient_funds', 'do_not_honor', 'expired_card', 'fraud_suspected', 'issuer_timeout'])[1 + (a % 11) * (a % 11) / 25] END,
  CASE WHEN b % 11 <> 0 THEN 'User' || (c % 1000) * (d % 1000) || '@'
    || (ARRAY['mail.example', 'Post.example', 'büro.example', 'shop.test'])[1 + (c % 7) * (c % 7) / 10] END,
  CASE WHEN a % 5 <> 0 THEN '{"channel": "' || (ARRAY['web', 'ios', 'android', 'pos'])[1 + b % 4] || '", "items": ' || 1 + c % 9 || '}' END
FROM (SELECT *, (a * 7 + d) % 86400 + (b % 180) * 86400 AS age
  FROM (SELECT n, (n * 7919 % 1000003) * (n % 9973 + 17) % 1000003 AS a, (n * 104729 % 999983) * (n % 8191 + 5) % 999983 AS b,
      (n * 15485863 % 999979) * (n % 7919 + 3) % 999979 AS c, (n * 32452843 % 999961) * (n % 6007 + 11) % 999961 AS d
    FROM generate_series({{first}}::bigint, {{last}}::bigint) AS n) AS mixed) AS aged;

INSERT INTO ledger
SELECT n,
  timestamptz '2026-11-15 00:00:00+00' - age * interval '1 second',
  date '2026-11-15' - (age / 86400)::int + (a % 3)::int,
  CASE WHEN a % 10 < 8 THEN md5('p' || 1 + (b * 1009 + c) % {{rows}})::uuid END,
  1 + (a % 1000) * (a % 1000) * (b % 1000) * ({{rows}} / 400) / 1000000000,
  (ARRAY['assets:cash:', 'assets:receivable:', 'liabilities:merchant:', 'revenue:fees:', 'expenses:network:'])[1 + c % 5]
    || (ARRAY['us', 'eu', 'apac'])[1 + (b % 7) / 3],
  CASE WHEN a % 10 < 6 THEN 'charge' WHEN a % 10 < 8 THEN 'fee' WHEN b % 10 < 7 THEN 'payout' WHEN b % 10 < 9 THEN 'refund' ELSE 'adjustment' END,
  (b % 1009) * (c % 307) * CASE WHEN a % 10 < 8 THEN 1 ELSE -3 END,
  CASE WHEN c % 50 <> 0 THEN (b % 1009) * (c % 307) * CASE WHEN a % 10 < 8 THEN 1 ELSE -3 END * (900000 + a % 200003) * 0.00000001 END,
  CASE WHEN b % 17 <> 0 THEN 1000::float8 / (1 + c % 4001) END,
  CASE WHEN c % 31 <> 0 THEN a % 29 <> 0 END,
  n / 500,
  CASE WHEN b % 4 = 0 THEN 'Invoice INV-' || a % 90000 + 10000 WHEN b % 40 = 1 THEN 'Manual correction, ticket #' || c % 5000 END
FROM (SELECT n, ({{rows}} - n) * 7776000 / {{rows}} AS age, (n * 7919 % 1000003) * (n % 9973 + 29) % 1000003 AS a,
    (n * 104729 % 999983) * (n % 8191 + 7) % 999983 AS b, (n * 15485863 % 999979) * (n % 7919 + 13) % 999979 AS c
  FROM generate_series({{first}}::bigint, {{last}}::bigint) AS n) AS mixed;

INSERT INTO merchants
SELECT n, 'Merchant ' || lpad(n::text, 6, '0'),
  (ARRAY['retail', 'travel', 'software', 'food', 'games', 'health', NULL])[1 + n * 5 % 7],
  CASE WHEN n <= 10 THEN 'enterprise' WHEN n % 5 = 0 THEN 'growth' ELSE 'starter' END,
  date '2026-05-01' - (n * 37 % 1500)::int, (150 + n * 13 % 200) * 0.0001, n % 19 <> 0
FROM generate_series({{first}}::bigint, {{last}}::bigint) AS n;
