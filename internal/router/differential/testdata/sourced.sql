INSERT INTO archive SELECT buyer, id, total FROM orders ORDER BY id RETURNING *
INSERT INTO archive SELECT * FROM (SELECT id, id FROM buyers) b ORDER BY 1 DESC RETURNING *
INSERT INTO archive (note, k) SELECT 'x', id FROM buyers
INSERT INTO archive SELECT id, '7', NULL, name FROM buyers ORDER BY 4, 1 RETURNING *
INSERT INTO archive SELECT b.*, '7' FROM banned b
INSERT INTO archive TABLE banned
INSERT INTO archive (SELECT buyer FROM banned)
INSERT INTO archive SELECT buyer FROM banned UNION SELECT k FROM orders
INSERT INTO archive SELECT buyer, count(*), avg(total) FROM orders GROUP BY 1
INSERT INTO archive SELECT total / 3, id FROM orders
INSERT INTO archive SELECT id FROM buyers WHERE false RETURNING *
INSERT INTO archive SELECT KB, 1 WHERE NOT EXISTS (SELECT FROM banned WHERE buyer = 4)
INSERT INTO archive SELECT KB, 1 WHERE NOT EXISTS (SELECT FROM banned WHERE buyer = 1)
INSERT INTO watched SELECT KB, id FROM buyers
INSERT INTO archive SELECT id, 7 FROM buyers GROUP BY id, ROLLUP (2)
INSERT INTO archive (k, note) SELECT id, repeat('x', 30) FROM buyers
INSERT INTO archive SELECT nullif(id, 2) FROM buyers
INSERT INTO archive SELECT id, 1 / (id - 3) FROM buyers
INSERT INTO archive SELECT buyer, id FROM large
INSERT INTO archive SELECT id, twice(id) FROM buyers
INSERT INTO archive SELECT rate FROM rates
WITH orders AS (SELECT id FROM buyers) INSERT INTO archive SELECT * FROM orders
WITH RECURSIVE n AS (SELECT min(buyer) AS i FROM banned UNION ALL SELECT i + 1 FROM n WHERE i < 9) INSERT INTO archive TABLE n
INSERT INTO orders SELECT k + 1, id + 100 FROM orders
INSERT INTO orders SELECT id, id * 4, id FROM buyers ORDER BY 1 ON CONFLICT DO NOTHING RETURNING *
INSERT INTO orders AS o SELECT id, id * 4, id FROM buyers ORDER BY 1 ON CONFLICT (k, id) DO UPDATE SET total = o.total + excluded.buyer RETURNING *
INSERT INTO orders SELECT 1, 4 FROM buyers UNION ALL SELECT k, 99 FROM extras ON CONFLICT (k, id) DO UPDATE SET total = 0
INSERT INTO orders SELECT id, id * 4 FROM buyers
INSERT INTO banned SELECT DISTINCT buyer + 10 FROM orders
INSERT INTO banned SELECT id FROM orders WHERE k = KB
INSERT INTO kinds SELECT * FROM loose_kinds ORDER BY k RETURNING k, f, j, tags, bits, pad, span, day, at, box, raw, size::text, pair::text, email
INSERT INTO named SELECT name, id FROM buyers WHERE name IS NOT NULL
INSERT INTO stamped (k, seen) SELECT id, now() FROM buyers RETURNING at = now(), seen = at
INSERT INTO stamped (k, seen) SELECT buyer, now() FROM orders RETURNING at = now(), seen = at
INSERT INTO numbered (v) SELECT id FROM orders ORDER BY id RETURNING v
INSERT INTO numbered (v) VALUES ((SELECT max(id) FROM orders)), ((SELECT min(id) FROM buyers)) RETURNING v
INSERT INTO archive VALUES (KB, (SELECT max(id) FROM buyers), DEFAULT, 'x') RETURNING *
INSERT INTO archive VALUES ((SELECT KB FROM buyers LIMIT 1), (SELECT max(id) FROM orders)), (KA, (SELECT id FROM buyers WHERE false)) RETURNING *
INSERT INTO archive VALUES (KB, (SELECT id FROM buyers))
INSERT INTO banned VALUES ((SELECT max(id) FROM orders))
WITH top AS (SELECT max(id) FROM orders) INSERT INTO archive VALUES (KB, (TABLE top) + 1)
INSERT INTO stamped (k, seen) VALUES (KB, (SELECT now() FROM buyers LIMIT 1)) RETURNING seen = at
UPDATE orders SET total = 0 WHERE k = KB AND buyer IN (SELECT buyer FROM banned) RETURNING *
UPDATE orders SET total = 0 WHERE buyer NOT IN (SELECT buyer FROM banned) RETURNING old.total, new.total
UPDATE orders o SET note = b.name, total = total + b.id FROM buyers b WHERE b.id = o.buyer RETURNING o.*, b.name
UPDATE orders SET note = (SELECT name FROM buyers WHERE buyers.id = buyer), total = DEFAULT WHERE k IN (KA, KB) RETURNING *
UPDATE orders SET total = total - (SELECT avg(total) FROM orders)
UPDATE orders SET total = (SELECT id FROM buyers) WHERE k = KB
UPDATE orders SET total = 1 WHERE k = KB AND EXISTS (SELECT FROM banned WHERE false)
UPDATE orders o SET total = 1 FROM buyers b, banned WHERE b.id = o.buyer RETURNING o.id
UPDATE orders o SET total = p.total FROM orders p WHERE p.id = o.id + 5
UPDATE orders o SET note = repeat(b.name, 30) FROM buyers b WHERE b.id = o.buyer
UPDATE orders o SET total = x.n FROM (SELECT order_id, count(*) AS n FROM extras GROUP BY 1) x WHERE x.order_id = o.id
UPDATE sourced.orders SET total = sourced.orders.total + b.id FROM buyers b WHERE b.id = sourced.orders.buyer
UPDATE orders SET total = 0 WHERE id IN (SELECT id FROM orders WHERE buyer IN (TABLE banned) ORDER BY id LIMIT 5)
UPDATE orders SET total = 0 WHERE buyer IN (TABLE banned) AND statement_timestamp() > '2000-01-01'
UPDATE parted p SET day = day + 10 * b.buyer FROM banned b WHERE b.buyer = p.day RETURNING p.*, b.buyer
UPDATE buyers b SET spent = (SELECT sum(total) FROM orders o WHERE o.buyer = b.id) RETURNING *
UPDATE buyers b SET spent = o.total FROM orders o WHERE o.k = KB AND o.buyer = b.id
WITH rich AS (SELECT buyer FROM orders GROUP BY 1 HAVING sum(total) > 185) UPDATE buyers SET spent = 1 WHERE id IN (TABLE rich)
DELETE FROM orders o USING banned b WHERE b.buyer = o.buyer AND o.total > 9 RETURNING o.id, b.buyer
DELETE FROM extras x USING orders o WHERE o.id = x.order_id AND x.k = KB AND o.buyer < 3
DELETE FROM extras WHERE NOT EXISTS (SELECT * FROM orders WHERE id = order_id + 7)
DELETE FROM banned WHERE buyer IN (SELECT buyer FROM orders WHERE k = KB) RETURNING *
UPDATE orders SET total = nextval('invoices') WHERE k = KB AND id = KB * 4 RETURNING total
UPDATE orders SET note = 'N' || lpad(nextval('invoices')::text, 4, '0') || id, total = nextval('invoices') WHERE id = KB * 4 RETURNING *
UPDATE orders SET total = nextval('invoices') WHERE k = KB AND false
INSERT INTO archive SELECT buyer, nextval('invoices'), total, 'N' || nextval('invoices') FROM orders ORDER BY id LIMIT 9 RETURNING *
INSERT INTO archive SELECT nextval('invoices'), * FROM banned ORDER BY buyer RETURNING *
INSERT INTO archive SELECT g, nextval('invoices') FROM generate_series(1, 9) g RETURNING *
INSERT INTO archive (k, note) VALUES (KB, 'N' || nextval('invoices')), (KA, 'N' || nextval('invoices')) RETURNING *
INSERT INTO archive VALUES (KB, nextval('invoices'), (SELECT max(id) FROM buyers)) RETURNING *
SELECT id FROM orders WHERE buyer = 2 ORDER BY id FOR UPDATE
SELECT FROM orders WHERE buyer IN (TABLE banned) FOR SHARE
SELECT * FROM orders o JOIN buyers b ON b.id = o.buyer WHERE o.k = KB ORDER BY 2 FOR UPDATE OF o
SELECT o.id, b.buyer FROM orders o LEFT JOIN banned b USING (buyer) ORDER BY o.total DESC LIMIT 7 FOR NO KEY UPDATE OF o SKIP LOCKED
SELECT o.id, b.buyer FROM orders o, banned b ORDER BY 1, 2 LIMIT 7 FOR UPDATE OF o NOWAIT
SELECT b.name, o.id FROM orders o JOIN buyers b ON b.id = o.buyer ORDER BY 2 FOR UPDATE OF b
SELECT x.k, o.note FROM extras x JOIN orders o ON o.id = x.order_id WHERE o.buyer = 1 FOR UPDATE OF x
SELECT k, f, j, tags, bits, pad, span, day, at, box, raw, size, email FROM kinds ORDER BY k FOR UPDATE
INSERT INTO archive VALUES ((SELECT KB FROM buyers LIMIT 1), nextval('invoices'), (SELECT max(id) FROM buyers)) RETURNING *
