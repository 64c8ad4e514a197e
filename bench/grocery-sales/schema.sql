-- A grocery chain's till lines. Synthetic and model-written, not a record of real trade.

-- One row for each article on a receipt. A return has a negative quantity and amount, and a return_reason.
-- member_id is NULL without a loyalty card, promo_code without a promotion, and pick_seconds unless the order was placed online.
CREATE TABLE sales (
  line_id bigint PRIMARY KEY,
  receipt_no bigint NOT NULL,
  sold_at timestamptz NOT NULL,
  store_id integer NOT NULL,
  till smallint NOT NULL,
  cashier_id integer,
  member_id bigint,
  member_since date,
  sku integer NOT NULL,
  channel text NOT NULL,
  tender text NOT NULL,
  quantity numeric(8,3) NOT NULL,
  net_amount numeric(10,2) NOT NULL,
  discount numeric(10,2) NOT NULL,
  cost numeric(10,4) NOT NULL,
  promo_code text,
  return_reason text,
  substituted boolean NOT NULL,
  pick_seconds double precision,
  flags text[] NOT NULL,
  context jsonb
);

CREATE TABLE products (
  sku integer PRIMARY KEY,
  name text NOT NULL,
  department text NOT NULL,
  category text NOT NULL,
  brand text NOT NULL,
  own_label boolean NOT NULL,
  list_price numeric(8,2) NOT NULL
);

CREATE TABLE stores (
  store_id integer PRIMARY KEY,
  name text NOT NULL,
  region text NOT NULL,
  format text NOT NULL,
  time_zone text NOT NULL,
  opened_on date NOT NULL,
  floor_m2 integer NOT NULL,
  daily_budget numeric(12,2) NOT NULL
);
