-- A payment processor. The data and the panels are synthetic and model-written.
CREATE TABLE payments (
  id uuid PRIMARY KEY,
  merchant_id integer NOT NULL,
  customer_id bigint,
  created_at timestamptz NOT NULL,
  local_time timestamp,
  settled_on date,
  status text NOT NULL,
  method varchar(16) NOT NULL,
  currency varchar(3) NOT NULL,
  country text,
  amount numeric(18,2) NOT NULL,
  fee numeric(12,4),
  fx_rate numeric(20,10),
  token_amount numeric(38,18),
  risk_score double precision,
  auth_ms real,
  installments smallint,
  is_test boolean NOT NULL,
  three_ds boolean,
  card_fingerprint bytea,
  decline_code text,
  email text,
  metadata text
);

CREATE TABLE ledger (
  entry_id bigint PRIMARY KEY,
  posted_at timestamptz NOT NULL,
  value_date date NOT NULL,
  payment_id uuid,
  merchant_id integer NOT NULL,
  account text NOT NULL,
  kind text NOT NULL,
  amount_minor bigint NOT NULL,
  amount_usd numeric(28,8),
  lag_seconds double precision,
  reconciled boolean,
  batch integer,
  memo text
);

CREATE TABLE merchants (
  merchant_id integer PRIMARY KEY,
  name text NOT NULL,
  industry text,
  tier text NOT NULL,
  onboarded_on date NOT NULL,
  take_rate numeric(6,4) NOT NULL,
  active boolean NOT NULL
);
