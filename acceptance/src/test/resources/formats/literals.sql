CREATE TABLE named (id integer PRIMARY KEY);
CREATE TABLE called (id integer PRIMARY KEY);
CREATE FUNCTION class_of() RETURNS bigint RETURN 'called'::regclass::oid::bigint;
CREATE VIEW classes AS SELECT 'Named'::regclass::text AS one, ('{public.named}'::regclass[])[1]::text AS listed,
  class_of()::oid::regclass::text AS called, 'sites'::regclass::text AS viewed, 'named'::text AS plain;
