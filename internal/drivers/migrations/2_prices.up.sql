CREATE TABLE prices AS SELECT event, max(price) AS price FROM seats GROUP BY event;
DO $$ BEGIN
    ALTER TABLE prices ADD currency text;
    UPDATE prices SET currency = 'EUR';
END $$;
