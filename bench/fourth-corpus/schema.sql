-- A ride-hailing and delivery company in the Americas. All data is synthetic, and all money is in US dollars.

-- One row for each request, whether or not it was served.
CREATE TABLE trips (
  city_id integer NOT NULL,
  trip_id bigint NOT NULL,
  requested_at timestamptz NOT NULL,
  accepted_at timestamptz,
  picked_up_at timestamptz,
  dropped_off_at timestamptz,
  vertical text NOT NULL,
  product text NOT NULL,
  status text NOT NULL,
  cancel_reason text,
  rider_id bigint NOT NULL,
  rider_signup_date date NOT NULL,
  driver_id bigint,
  business_account_id integer,
  merchant_name text,
  pickup_zone_id integer NOT NULL,
  dropoff_zone_id integer NOT NULL,
  pickup_address text NOT NULL,
  pickup_lat double precision NOT NULL,
  pickup_lng double precision NOT NULL,
  distance_km double precision,
  quoted_eta_seconds integer NOT NULL,
  surge_multiplier numeric(3,1) NOT NULL,
  fare numeric(10,2),
  discount numeric(10,2),
  tip numeric(10,2),
  driver_payout numeric(10,2),
  refund numeric(10,2),
  promo_code text,
  payment_method text NOT NULL,
  payment_status text,
  is_member boolean NOT NULL,
  rating smallint,
  feedback text,
  tags text[] NOT NULL,
  context jsonb NOT NULL,
  PRIMARY KEY (city_id, trip_id)
);

CREATE TABLE drivers (
  driver_id bigint PRIMARY KEY,
  display_name text NOT NULL,
  tier text NOT NULL,
  powertrain text NOT NULL,
  vehicle_year integer NOT NULL,
  fleet_partner text,
  onboarded_on date NOT NULL
);

CREATE TABLE cities (
  city_id integer PRIMARY KEY,
  name text NOT NULL,
  country text NOT NULL,
  region text NOT NULL,
  timezone text NOT NULL
);
