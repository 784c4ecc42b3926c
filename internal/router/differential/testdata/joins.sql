SELECT p.id, s.price FROM purchases p JOIN seats s ON s.event = p.event AND s.seat = p.seat WHERE p.buyer = 7 ORDER BY p.id
SELECT p.id, s.price FROM purchases p JOIN seats s ON (s.event, s.seat) = (p.event, p.seat) WHERE p.id IN (5, 6, 900)
SELECT * FROM seats s, purchases p WHERE p.event = s.event AND p.seat = s.seat AND p.buyer = 7 AND s.state = 'sold'
SELECT * FROM purchases JOIN seats USING (event, seat) WHERE purchases.buyer = 7
SELECT p.id, s.price FROM purchases p LEFT JOIN seats s ON s.event = p.event AND s.seat = p.seat AND s.state = 'sold' WHERE p.buyer = 11
SELECT p.id FROM purchases p LEFT JOIN seats s ON s.event = p.event AND s.seat = p.seat WHERE p.buyer = 13 AND s.seat IS NULL
SELECT p.id, s.price FROM seats s RIGHT JOIN purchases p ON s.event = p.event AND s.seat = p.seat WHERE p.buyer = 13
SELECT p.id, s.price FROM purchases p LEFT JOIN seats s ON s.event = p.event AND s.seat = p.seat AND p.id > 300 WHERE p.buyer = 7
SELECT p.id, s.price FROM purchases p JOIN seats s ON s.event = p.event AND s.seat = p.seat AND p.buyer = 7
SELECT p.id, s.price FROM purchases p JOIN seats s ON s.event = p.event AND s.seat = p.seat WHERE p.buyer = -1
SELECT count(*), sum(s.price) FROM purchases p JOIN seats s ON s.event = p.event AND s.seat = p.seat WHERE p.buyer = 7 GROUP BY s.state
SELECT p.id, s.price, e.title FROM purchases p JOIN seats s ON s.event = p.event AND s.seat = p.seat JOIN shows e ON e.code = s.code WHERE p.buyer = 7
SELECT s.price FROM buyers b JOIN purchases p ON p.buyer = b.id JOIN seats s ON s.event = p.event AND s.seat = p.seat WHERE b.email = 'b7'
SELECT o.id, s.price FROM (SELECT * FROM purchases WHERE buyer = 7 ORDER BY id DESC LIMIT 3) o LEFT JOIN seats s ON s.event = o.event AND s.seat = o.seat
WITH mine AS (SELECT * FROM purchases WHERE buyer = 7) SELECT id, price FROM mine LEFT JOIN seats s ON s.event = mine.event AND s.seat = mine.seat
SELECT p.id, (SELECT price FROM seats s WHERE s.event = p.event AND s.seat = p.seat) FROM purchases p WHERE p.buyer = 13
SELECT p.id FROM purchases p WHERE p.buyer = 13 AND NOT EXISTS (SELECT FROM seats s WHERE s.event = p.event AND s.seat = p.seat)
SELECT p.id, j.* FROM purchases p LEFT JOIN LATERAL (SELECT json_agg(s.price)::text FROM seats s WHERE s.event = p.event AND s.seat = p.seat) j ON true WHERE p.buyer = 13
SELECT p.id, s.event FROM purchases p JOIN seats s ON s.barcode = p.barcode WHERE p.buyer = 7
SELECT p.id, s.price FROM purchases p JOIN seats s ON s.event = p.loose AND s.seat = p.seat WHERE p.buyer = 7
SELECT p.id, e.title FROM purchases p JOIN shows e ON e.code = p.shout WHERE p.buyer = 7
SELECT p.id, s.price FROM purchases p JOIN seats s ON s.event = p.event AND s.seat = p.seat WHERE p.buyer < 40 ORDER BY 1
SELECT public.purchases.id, public.seats.price FROM public.purchases JOIN public.seats ON public.seats.event = public.purchases.event AND public.seats.seat = public.purchases.seat WHERE public.purchases.buyer = 7 ORDER BY public.purchases.id
SELECT public.purchases.*, public.buyers.email FROM purchases JOIN buyers ON public.buyers.id = public.purchases.buyer WHERE public.purchases.id < 9
SELECT public.buyers.email, count(public.purchases.id) FROM public.purchases JOIN public.buyers ON buyers.id = purchases.buyer GROUP BY public.buyers.email
SELECT public.purchases.id FROM public.purchases WHERE public.purchases.buyer IN (SELECT public.purchases.buyer FROM public.purchases WHERE public.purchases.id = 5)
SELECT p.id FROM purchases p JOIN seats s ON s.event = p.event JOIN shows e ON e.code = s.code WHERE p.id = NULL::int AND p.buyer = NULL::int AND p.seat = -1
