-- Model-written, synthetic data. A row depends only on its number and on the size of its table.

-- Ninety days to 2026-12-01, growing slowly, with a daily peak at midnight UTC. A few titles, networks and accounts have much of
-- the traffic. An account keeps its plan, country, sign-up date and experiments. One CDN, one release and three countries play worse.
INSERT INTO playback_sessions
SELECT substr(md5('play' || n), 1, 20),
       timestamptz '2026-12-01 00:00:00+00' - floor(age_days * 86400000) * interval '1 millisecond',
       CASE WHEN NOT guest THEN account END,
       CASE WHEN NOT guest THEN date '2026-11-30' - (730 - account * 730 / accounts)::integer END,
       plan,
       CASE WHEN h % 149 > 0 THEN country END,
       CASE WHEN h % 53 > 0 THEN floor(power(greatest({{rows}} / 400, 1)::float8, (h % 1000159) / 1000159.0::float8))::integer END,
       title,
       stream_type,
       platform,
       app_version,
       'e' || (h % 47) || '.' || cdn || '.example',
       CASE WHEN played THEN (250 + 900 * sqrt(trouble) * power((u_start + 0.0001) / (1.0001 - u_start), 0.42))::integer END,
       watched,
       stalls::smallint,
       least(watched, round(stalls * (300 + 9000 * power((h % 1009) / 1009.0::float8, 3))) / 1000),
       CASE WHEN played THEN ((CASE WHEN platform IN ('ios', 'android') THEN 2600 WHEN plan = 'premium' THEN 11000 ELSE 5200 END)
                              * (0.35 + (h % 1013) / 1013.0::float8) / sqrt(trouble))::integer END,
       CASE WHEN u_fail < 0.009 * trouble OR u_fail > 1 - 0.005 * trouble THEN
           CASE WHEN h % 997 < 380 THEN 'NET_TIMEOUT' WHEN h % 997 < 590 THEN 'CDN_HTTP_503' WHEN h % 997 < 740 THEN 'DRM_LICENSE_DENIED'
                WHEN h % 997 < 850 THEN 'PLAYER_DECODE' WHEN h % 997 < 930 THEN 'CDN_HTTP_404' WHEN h % 997 < 975 THEN 'AUTH_STREAM_LIMIT'
                WHEN h % 997 < 994 THEN 'AUTH_GEO_BLOCKED' ELSE 'DRM_HDCP' END END,
       ads::smallint,
       (CASE WHEN stream_type = 'rental' AND played THEN CASE WHEN h % 19 < 12 THEN 3.99 WHEN h % 19 < 18 THEN 5.99 ELSE 19.99 END
             WHEN plan IN ('free', 'ads') THEN ads * (CASE WHEN country IN ('US', 'GB', 'CA', 'AU') THEN 190 ELSE 50 END + h % 127) / 10000.0
        END)::numeric(10, 4),
       CASE WHEN guest OR trait % 11 < 5 THEN NULL
            WHEN trait % 11 < 8 THEN ARRAY[autoplay_arm]
            WHEN trait % 11 < 10 THEN ARRAY[abr_arm]
            ELSE ARRAY[autoplay_arm, abr_arm] END,
       ('{"source": '
        || CASE WHEN h % 101 < 33 THEN '"home", "row": ' || floor(power(25::float8, (h % 1019) / 1019.0::float8))::integer
                WHEN h % 101 < 60 THEN '"resume"'
                WHEN h % 101 < 81 THEN '"autoplay"'
                WHEN h % 101 < 93 THEN '"search", "query": "'
                    || (ARRAY['the ', 'The ', 'last ', 'dark ', 'Love ', 'wild ', 'new '])[(1 + h % 7)::integer]
                    || (ARRAY['harbor', 'night', 'kitchen', 'crown', 'signal', 'island', 'league', 'winter'])[floor(power(9::float8, (h % 1021) / 1021.0::float8))::integer]
                    || '"'
                WHEN h % 101 < 98 THEN '"watchlist"'
                WHEN h % 101 < 100 THEN '"push"' ELSE '"email"' END
        || CASE WHEN h % 29 < 4 THEN ', "subs": "en"' WHEN h % 29 < 6 THEN ', "subs": "es"' WHEN h % 29 < 7 THEN ', "subs": "pt"' ELSE '' END
        || '}')::jsonb
FROM (
    SELECT *,
           CASE WHEN played AND u_stall < 0.11 * trouble THEN 1 + floor(-1.4 * ln((u_stall + 0.000001) / (0.11 * trouble + 0.000001))) ELSE 0 END AS stalls,
           CASE WHEN played AND plan IN ('free', 'ads') AND stream_type IN ('vod', 'live') AND h % 13 > 0 THEN 1 + watched / 420 ELSE 0 END AS ads
    FROM (
        SELECT *,
               u_fail >= 0.025 * trouble AS played,
               CASE WHEN u_fail < 0.025 * trouble THEN 0
                    ELSE 1 + ((CASE WHEN stream_type = 'trailer' THEN 120 WHEN title % 4 = 0 THEN 5100 + title * 37 % 3600 ELSE 1260 + title * 37 % 2100 END - 1)
                              * least(1, 1.7 * u_watch * u_watch / sqrt(trouble)))::integer END AS watched
        FROM (
            SELECT *,
                   CASE WHEN guest OR trait % 103 < 14 THEN 'free' WHEN trait % 103 < 42 THEN 'ads' WHEN trait % 103 < 83 THEN 'standard' ELSE 'premium' END AS plan,
                   CASE WHEN trait % 997 < 370 THEN 'US' WHEN trait % 997 < 490 THEN 'BR' WHEN trait % 997 < 590 THEN 'IN' WHEN trait % 997 < 675 THEN 'MX'
                        WHEN trait % 997 < 755 THEN 'GB' WHEN trait % 997 < 820 THEN 'DE' WHEN trait % 997 < 872 THEN 'CA' WHEN trait % 997 < 915 THEN 'FR'
                        WHEN trait % 997 < 948 THEN 'JP' WHEN trait % 997 < 972 THEN 'AU' WHEN trait % 997 < 988 THEN 'ES' WHEN trait % 997 < 995 THEN 'SE'
                        ELSE 'NZ' END AS country,
                   CASE WHEN trait / 7 % 2 = 0 THEN 'autoplay:control' ELSE 'autoplay:short' END AS autoplay_arm,
                   CASE WHEN trait % 17 < 13 THEN 'abr:control' ELSE 'abr:buffer' END AS abr_arm,
                   (1 + CASE WHEN cdn = 'comet' THEN 0.8 ELSE 0 END
                      + CASE WHEN platform = 'android' AND app_version = '8.10.0' THEN 2 ELSE 0 END
                      + CASE WHEN trait % 997 BETWEEN 370 AND 674 THEN 0.6 ELSE 0 END)::float8 AS trouble
            FROM (
                SELECT *, (account * 48271 % 2147483647) * (account * 69621 % 2147483629) % 1000000009 AS trait
                FROM (
                    -- Accounts are numbered in order of sign-up, over two years. Older ones watch more.
                    SELECT *, 1 + floor(accounts * (729 - floor(age_days)) / 730 * power((h % 1000000007) / 1000000007.0::float8, 1.8))::bigint AS account
                    FROM (
                        SELECT n, h,
                               greatest({{rows}} / 12, 1000) AS accounts,
                               days - 0.09 * sin(2 * pi() * days) AS age_days,
                               h % 31 = 0 AS guest,
                               floor(5 * power((greatest({{rows}} / 400, 1) + 5) / 5.0::float8, (h % 1000033) / 1000033.0::float8))::integer - 4 AS title,
                               CASE WHEN h % 211 < 172 THEN 'vod' WHEN h % 211 < 193 THEN 'live' WHEN h % 211 < 209 THEN 'trailer' ELSE 'rental' END AS stream_type,
                               CASE WHEN h % 107 < 31 THEN 'smart_tv' WHEN h % 107 < 54 THEN 'android' WHEN h % 107 < 71 THEN 'ios' WHEN h % 107 < 85 THEN 'web'
                                    WHEN h % 107 < 97 THEN 'roku' WHEN h % 107 < 105 THEN 'fire_tv' ELSE 'console' END AS platform,
                               '8.' || (12 - floor(days / 21 + 5 * power((h % 1031) / 1031.0::float8, 4)))::integer || '.' || (h % 3) AS app_version,
                               CASE WHEN h % 109 < 57 THEN 'atlas' WHEN h % 109 < 88 THEN 'breeze' WHEN h % 109 < 104 THEN 'comet' ELSE 'inhouse' END AS cdn,
                               (h % 1000037) / 1000037.0::float8 AS u_start,
                               (h % 1000081) / 1000081.0::float8 AS u_watch,
                               (h % 1000099) / 1000099.0::float8 AS u_stall,
                               (h % 1000117) / 1000117.0::float8 AS u_fail
                        FROM (
                            SELECT n, h, 75 * u + 15 * u * u AS days
                            FROM (
                                SELECT n, h, (h % 998244353) / 998244353.0::float8 AS u
                                FROM (
                                    SELECT n, a * ((a * a + n) % 2147483629) + n * 7919 + a / 3 AS h
                                    FROM (SELECT n::bigint AS n, (n::bigint * 950706376 + 12345) % 2147483647 AS a
                                          FROM generate_series({{first}}, {{last}}) AS numbers (n)) AS seeded
                                ) AS mixed
                            ) AS drawn
                        ) AS dated
                    ) AS requests
                ) AS viewers
            ) AS traits
        ) AS conditions
    ) AS plays
) AS sessions;

INSERT INTO titles
SELECT n,
       (ARRAY['The', 'Last', 'Dark', 'Love', 'Wild', 'New', 'Silent'])[1 + n % 7] || ' '
           || (ARRAY['Harbor', 'Night', 'Kitchen', 'Crown', 'Signal', 'Island', 'League', 'Winter'])[1 + n / 7 % 8] || ' ' || (1 + n / 56),
       CASE WHEN n * 7 % 23 < 7 THEN 'Drama' WHEN n * 7 % 23 < 12 THEN 'Comedy' WHEN n * 7 % 23 < 15 THEN 'Action' WHEN n * 7 % 23 < 18 THEN 'Kids'
            WHEN n * 7 % 23 < 20 THEN 'Reality' WHEN n * 7 % 23 < 22 THEN 'Documentary' ELSE 'Sport' END,
       CASE WHEN n % 9 = 1 THEN 'In-house' ELSE 'Studio ' || (1 + (n % 41) * (n % 37) / 25) END,
       n % 9 = 1,
       date '2026-09-01' - (n % 97) * (n % 89),
       CASE WHEN n % 4 = 0 THEN 5100 + n * 37 % 3600 ELSE 1260 + n * 37 % 2100 END,
       CASE WHEN n % 9 <> 1 THEN (200 + n * 131 % 1300) / 10000.0 END
FROM generate_series({{first}}, {{last}}) AS numbers (n);

-- A provider may have many networks.
INSERT INTO networks
SELECT n,
       (ARRAY['North', 'Metro', 'Coast', 'Prime', 'Union'])[1 + n % 5] || (ARRAY['link ', 'tel ', 'wave '])[1 + n % 3] || (1 + n / 15 % 120),
       CASE WHEN n % 17 IN (1, 4, 7, 10, 13, 15) THEN 'cable' WHEN n % 17 IN (2, 5, 8, 11, 14) THEN 'fiber'
            WHEN n % 17 IN (3, 9, 16) THEN 'mobile' WHEN n % 17 = 0 THEN 'satellite' ELSE 'dsl' END
FROM generate_series({{first}}, {{last}}) AS numbers (n);

-- Thirteen rows at most.
INSERT INTO markets
SELECT country_code, country_name, region, time_zone, tax_rate
FROM (VALUES (1, 'US', 'United States', 'North America', 'America/Chicago', 0.060),
             (2, 'BR', 'Brazil', 'Latin America', 'America/Sao_Paulo', 0.142),
             (3, 'IN', 'India', 'Asia Pacific', 'Asia/Kolkata', 0.180),
             (4, 'MX', 'Mexico', 'Latin America', 'America/Mexico_City', 0.160),
             (5, 'GB', 'United Kingdom', 'Europe', 'Europe/London', 0.200),
             (6, 'DE', 'Germany', 'Europe', 'Europe/Berlin', 0.190),
             (7, 'CA', 'Canada', 'North America', 'America/Toronto', 0.130),
             (8, 'FR', 'France', 'Europe', 'Europe/Paris', 0.200),
             (9, 'JP', 'Japan', 'Asia Pacific', 'Asia/Tokyo', 0.100),
             (10, 'AU', 'Australia', 'Asia Pacific', 'Australia/Sydney', 0.100),
             (11, 'ES', 'Spain', 'Europe', 'Europe/Madrid', 0.210),
             (12, 'SE', 'Sweden', 'Europe', 'Europe/Stockholm', 0.250),
             (13, 'NZ', 'New Zealand', 'Asia Pacific', 'Pacific/Auckland', 0.150)
     ) AS listed (n, country_code, country_name, region, time_zone, tax_rate)
WHERE n BETWEEN {{first}} AND {{last}};
