TABLE coupons ORDER BY 1 LIMIT 3
(SELECT id FROM orders ORDER BY id DESC) LIMIT 3
((SELECT id FROM orders ORDER BY id LIMIT 9)) UNION ALL (SELECT id FROM customers ORDER BY 1 DESC LIMIT 2) ORDER BY 1
SELECT FROM orders ORDER BY id LIMIT 3
SELECT FROM orders HAVING true
SELECT 1 FROM orders ORDER BY count(*)
SELECT 'a', NULL, id FROM orders ORDER BY 1, 2, 3 LIMIT 2
SELECT DISTINCT 'a', NULL FROM orders
SELECT 'a', count(*) FROM orders GROUP BY 1
SELECT id AS "O""dd name", id AS "select" FROM orders ORDER BY "O""dd name" DESC LIMIT 2
SELECT id, id FROM orders ORDER BY id, id DESC LIMIT 2
SELECT id AS zoneproof_1, total AS zoneproof_3 FROM orders ORDER BY -id LIMIT 2
SELECT total AS status, count(*) FROM orders GROUP BY total, status ORDER BY status, 2
SELECT id AS total FROM orders ORDER BY total + 0, total LIMIT 5
SELECT (spot).*, id FROM customers ORDER BY label DESC, 3 LIMIT 4
SELECT c FROM customers c WHERE tier IS NULL ORDER BY c.id LIMIT 0
SELECT to_jsonb(c) FROM customers c ORDER BY c LIMIT 3
SELECT id FROM orders ORDER BY status, (SELECT max(line) FROM items i WHERE i.customer_id = orders.customer_id), id LIMIT 7
SELECT id FROM orders ORDER BY id LIMIT '3' OFFSET 2.5
SELECT id FROM orders ORDER BY id LIMIT (SELECT 2)
SELECT id FROM orders ORDER BY id OFFSET 500
SELECT id FROM orders ORDER BY id FETCH FIRST 0 ROWS WITH TIES
SELECT country, count(*) FROM customers GROUP BY country ORDER BY country DESC
SELECT max(country) = 'us', min(country)::text || '.' FROM customers
SELECT unnest(tags) AS tag, count(*) FROM customers GROUP BY tag ORDER BY 1
SELECT count(*), generate_series(1, 2) FROM customers
SELECT count(*), count(*) + 1, count(*)::text, -sum(id), sum(id) / count(*), pg_typeof(sum(id))::text FROM orders
SELECT avg(weight), sum(weight), pg_typeof(avg(weight))::text, avg(wait), sum(total::money) FROM orders
SELECT avg(id::numeric / 7), avg(customer_id * 1e15::int8), variance(id), corr(id, id) FROM orders
SELECT count(*) FROM orders GROUP BY (status, gift) HAVING status IS NULL ORDER BY 1
SELECT status, gift, count(*) FROM orders GROUP BY DISTINCT ROLLUP (status), ROLLUP (status, gift) ORDER BY 1, 2, 3
SELECT count(*), sum(id) FROM orders WHERE id < 0 GROUP BY ROLLUP (status)
SELECT status, mode() WITHIN GROUP (ORDER BY product_id), rank(5) WITHIN GROUP (ORDER BY product_id) FROM orders GROUP BY 1
SELECT jsonb_object_agg(code, uses), json_agg(code ORDER BY code)::text FROM coupons
SELECT array_agg(tags ORDER BY id) FILTER (WHERE tags IS NOT NULL) FROM customers
SELECT array_agg(DISTINCT status ORDER BY status DESC), count(DISTINCT (status || gift)), sum(id) FROM orders
SELECT count(*) FILTER (WHERE false), count(DISTINCT id) FILTER (WHERE NULL), max(id) FILTER (WHERE id IN (SELECT 3)) FROM orders
SELECT count(*) FILTER (WHERE product_id IN (SELECT id FROM products WHERE price > 2)) FROM orders
SELECT status, (SELECT count(*) FROM products) FROM orders GROUP BY status HAVING count(*) > (SELECT min(uses) FROM coupons)
SELECT o.product_id, (SELECT title FROM products p WHERE p.id = o.product_id), count(*) FROM orders o GROUP BY 1
SELECT status, count(*) IN (SELECT id FROM customers) FROM orders GROUP BY status
SELECT CASE WHEN count(*) > 1000 THEN 1 / product_id - 1 / (product_id - 1) END FROM orders GROUP BY product_id
SELECT 100 / (product_id - 1) FROM orders GROUP BY product_id HAVING min(product_id) > 1
SELECT id, sum(total) OVER w, rank() OVER (w RANGE UNBOUNDED PRECEDING) FROM orders WINDOW w AS (PARTITION BY status ORDER BY id)
SELECT id, sum(total) OVER w FROM orders WINDOW w AS (PARTITION BY customer_id ORDER BY id)
SELECT id, count(*) OVER (PARTITION BY customer_id), count(*) OVER (PARTITION BY gift) FROM orders
SELECT DISTINCT first_value(id) OVER (PARTITION BY status ORDER BY id) FROM orders
SELECT DISTINCT ON (status, gift) id FROM orders ORDER BY gift DESC, status, id
SELECT count(*) FROM (SELECT DISTINCT ON (status) id FROM orders) s
SELECT DISTINCT ON (1) status, count(*) FROM orders GROUP BY status, gift ORDER BY 1, 2 DESC
SELECT ARRAY(SELECT name FROM customers ORDER BY name, id LIMIT 9)
SELECT max(name) FROM (SELECT name FROM customers UNION SELECT title FROM products) s
SELECT * FROM (SELECT id, id FROM orders ORDER BY 1 LIMIT 2) s
SELECT b FROM (SELECT id, total FROM orders ORDER BY 1 LIMIT 2) s (a, b)
SELECT count(*) FROM orders WHERE (customer_id, id) IN (SELECT customer_id, order_id FROM items ORDER BY 1, 2 LIMIT 5)
SELECT id FROM customers WHERE id > ALL (SELECT product_id FROM items) AND NOT EXISTS (SELECT FROM coupons WHERE uses > 9)
SELECT id, placed FROM orders WHERE placed = (SELECT max(placed) FROM orders)
WITH RECURSIVE r (n) AS (SELECT min(id) FROM orders UNION ALL SELECT n + 1 FROM r WHERE n < 5) SELECT n, count(o.id) FROM r LEFT JOIN orders o ON o.product_id = n GROUP BY n
WITH orders AS (SELECT 1 AS id) SELECT count(*), (SELECT max(id) FROM orders) FROM customers
WITH a AS (SELECT * FROM orders WHERE gift), b AS (SELECT status, count(*) FROM a GROUP BY 1) SELECT * FROM b
VALUES ((SELECT count(*) FROM orders)), ((SELECT count(*) FROM items)) ORDER BY 1
SELECT count(*) FROM orders TABLESAMPLE BERNOULLI (100)
SELECT count(*) FROM ONLY corners.orders WHERE corners.orders.id BETWEEN SYMMETRIC 9 AND 2
SELECT count(*) FROM orders WHERE status LIKE 'p%' AND status SIMILAR TO 'p_+' AND total NOT IN (2.35, 4) AND status <> '$1' AND id < 3000000000
SELECT count(*) FROM orders a JOIN orders b USING (product_id) WHERE product_id = 3 AND a.id < 50
SELECT placed AT TIME ZONE 'UTC' AS t, substring(status FROM 2 FOR 1), extract(epoch FROM wait) FROM orders ORDER BY t DESC NULLS LAST, id LIMIT 3
SELECT (NOT gift) IS TRUE, - -id, (id + 1) * 2, id - (1 - 2), (-id)::text, 2 ^ (id % 3) FROM orders ORDER BY id LIMIT 4
SELECT (array_agg(id ORDER BY id))[2], (max(tags))[1], max(profile ->> 'n') COLLATE "C" FROM customers
SELECT count(DISTINCT now()), count(DISTINCT statement_timestamp()), bool_and(localtimestamp(2) IS NOT NULL) FROM orders
SELECT count(*) FROM orders GROUP BY now()::date, current_date
SELECT count(DISTINCT r) > 100 FROM (SELECT random() AS r FROM orders ORDER BY r) s
SELECT id, customer_id, generate_series(1, 9) FROM orders ORDER BY id, customer_id LIMIT 40
SELECT id, unnest(ARRAY[5, 3, 4, 1, 2]), count(*) FROM orders GROUP BY id ORDER BY id DESC LIMIT 12
SELECT c.to_jsonb FROM customers c JOIN orders o ON o.id = c.id ORDER BY c.id LIMIT 3
SELECT status, o.status, count(*) FROM orders o GROUP BY GROUPING SETS ((status), (o.status))
SELECT o.id / 2, count(*) FROM orders o GROUP BY ROLLUP (id / 2, o.id / 2)
SELECT length(status), pg_catalog.length(status), count(*) FROM orders GROUP BY GROUPING SETS (length(status), pg_catalog.length(status))
SELECT id / 2, id / '2', count(*) FROM orders GROUP BY ROLLUP (id / 2, id / '2')
SELECT id / 4, id / 2, count(*) FROM orders GROUP BY ROLLUP (id / 4, id / 2)
SELECT id / 4, count(*) FROM orders o GROUP BY GROUPING SETS (id, o.id / 4)
SELECT id::int8 + 0, id::numeric(9), count(*) FROM orders GROUP BY ROLLUP (id, id::decimal(9), id::bigint + '0')
SELECT id IN (1), count(*) FROM orders GROUP BY GROUPING SETS (id, id = 1)
SELECT id + 0.5, count(*) FROM orders GROUP BY ROLLUP (id, id::numeric)
SELECT count(*) FROM orders o GROUP BY GROUPING SETS (id, o.id / 4) HAVING id / 4 = 1
SELECT upper(status), id / 4 + 1, count(*) FROM orders GROUP BY ROLLUP (status, id / 4)
SELECT 5 AS five, 5, count(*) FROM orders GROUP BY ROLLUP (five)
