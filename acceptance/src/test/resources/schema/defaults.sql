-- A default's literals are read where it is declared. All else is computed where a row is written.
set timezone = 'America/New_York'
create table stamps (id int primary key, late timestamptz default greatest(now(), '2100-01-01 00:00'), day timestamptz default date '2024-01-01', plain timestamptz default '2024-01-01', moved timestamptz default timestamptz '2024-03-09 12:00' + interval '1 day', shown text default timestamptz '2024-01-01 00:00+00', local timestamp default timestamptz '2024-01-01 00:00', list timestamptz[] default array_append('{2024-01-01}'::timestamptz[], null))
create table ticks (id int primary key, drawn timestamptz default 'now'::text::timestamptz, frozen timestamptz default least(now(), 'now'))
alter table stamps add column added timestamptz default timestamp '2024-05-01 00:00'
insert into stamps (id) values (1)
insert into ticks (id) values (1)
set timezone = 'Asia/Tokyo'
insert into stamps (id) values (2)
insert into ticks (id) values (2)
alter table stamps alter late set default coalesce(null, '2100-06-01'::timestamptz)
set timezone = 'UTC'
insert into stamps (id) values (3)
select * from stamps order by id
select count(distinct drawn), count(distinct frozen) from ticks

-- A default is dropped before another is set, in whichever order they are written.
alter table ticks alter drawn set default '2024-01-01', alter drawn drop default
insert into ticks (id) values (3)
select drawn from ticks where id = 3

-- So are those of a prepared statement.
prepare put (int) as insert into ticks values ($1, '2024-05-01 00:00', 'now')
execute put (4)
set timezone = 'Asia/Tokyo'
execute put (5)
select count(distinct frozen), min(drawn), max(drawn) from ticks where id > 3
drop table stamps, ticks

-- A zone that is set in hours is shown in a form that means the same after AT TIME ZONE.
set time zone -8
select current_setting('timezone'), timestamptz '2024-01-01 00:00+00' at time zone current_setting('timezone')
set time zone 5.5
select current_setting('timezone'), timestamptz '2024-01-01 00:00+00' at time zone current_setting('timezone')
