-- Floats are multiples of 1/8, so that their sums don't depend on the order of the rows.
INSERT INTO customers SELECT n,
    (ARRAY['anna', 'Anna', 'Émile', 'emil', 'Zoë', 'zoe', 'Åke', 'bob', 'Bob', '李', '', NULL, 'o''neil'])[1 + n % 13],
    nullif((ARRAY['a', 'B', 'é', 'Z', '_'])[1 + n % 5] || n % 7 || '@x', 'B1@x'), (ARRAY['al', 'AL', 'Bo', NULL])[1 + n % 4],
    (enum_range(NULL::tier))[n % 4], (ARRAY['DE', 'FR', 'us', 'DEU', NULL])[1 + n * 3 % 5], nullif(n * 37 % 23, 5) * 1.25 - 9,
    date '1990-01-01' + nullif(n * 401 % 17, 3) * 300 + n % 2 * 4000, CASE WHEN n % 6 > 0 THEN ARRAY['t' || n % 3, 'u' || n % 2] END,
    CASE WHEN n % 7 > 0 THEN jsonb_build_object('n', n % 4, 'on', n % 2 = 0) END, md5(n::text)::uuid, (n % 3, chr(97 + n % 2))::point2
FROM generate_series(1, 40) n;
INSERT INTO orders SELECT 1 + n * n % 37, n, (ARRAY['new', 'paid', 'paid', 'Sent', NULL])[1 + n % 5], nullif(n * 53 % 41, 7) * 2.35,
    nullif(n % 19, 4) / 8.0 - 1, timestamptz '1999-12-01 00:00Z' + nullif(n * 29 % 97, 11) * interval '37 hours',
    make_interval(months => n % 2, days => nullif(n % 9, 0), secs => n % 11), nullif(n % 9, 0), nullif(n % 3, 2) = 1
FROM generate_series(1, 120) n;
INSERT INTO items SELECT customer_id, id, line, nullif((id + line) % 6, 0), (id * line % 31) / 8.0, 1 + (id + line) % 10
FROM orders, generate_series(1, id % 3) line;
INSERT INTO coupons SELECT (ARRAY['a', 'B', 'é'])[1 + n % 3] || n, nullif(n % 5, 0), sha256(int4send(n % 7)) FROM generate_series(1, 20) n;
INSERT INTO products SELECT n, 'Product ' || chr(64 + n), n % 4 * 1.5 FROM generate_series(1, 8) n;
INSERT INTO t SELECT k, id FROM unnest('{-1,1,2,3,5}'::int[]) k, generate_series(1, 2) id;
INSERT INTO u SELECT id, k FROM generate_series(-3, 5) k, generate_series(1, 3) id WHERE k + id < 7 AND k NOT IN (0, 2);
INSERT INTO seats SELECT 1 + n % 11, n % 4, n, n % 7 FROM generate_series(1, 30) n;
