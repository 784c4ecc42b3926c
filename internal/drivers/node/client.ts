// The drivers' test's client for node-postgres, its pool and its cursor.
import assert from "node:assert/strict";
import { once } from "node:events";
import { Pool } from "pg";
import Cursor from "pg-cursor";

interface Seat {
  event: number;
  sold: number;
  details: { row: string } | null;
  at: Date;
}

const sell = (event: number) => ({
  name: "sell",
  text: "UPDATE node_seats SET sold = sold + 1 WHERE event = $1",
  values: [event],
});

async function main(): Promise<void> {
  const pool = new Pool();
  await pool.query(`
    CREATE TABLE node_seats (event int PRIMARY KEY, sold int DEFAULT 0, details jsonb, at timestamptz DEFAULT now());
    SELECT zoneproof.shard_table('node_seats', 'event')`);
  const events = Array.from({ length: 20 }, (_, event) => event);
  const at = new Date(1e12);
  await Promise.all(
    events.map((event) => pool.query("INSERT INTO node_seats VALUES ($1, 0, $2, $3)", [event, { row: "A" }, at])),
  );
  await Promise.all(events.map((event) => pool.query(sell(event))));
  const one = await pool.query<Seat>("SELECT * FROM node_seats WHERE event = $1", [7]);
  assert.deepEqual(one.rows, [{ event: 7, sold: 1, details: { row: "A" }, at }]);
  const some = await pool.query<Seat>("SELECT event FROM node_seats WHERE event = ANY ($1) ORDER BY event LIMIT $2", [[5, 3, 4], 2]);
  assert.deepEqual(some.rows, [{ event: 3 }, { event: 4 }]);
  await assert.rejects(pool.query("INSERT INTO node_seats VALUES ($1)", [7]), { code: "23505", constraint: "node_seats_pkey" });

  const client = await pool.connect();
  const cursor = client.query(new Cursor<Seat>("SELECT * FROM node_seats WHERE sold = $1", [1]));
  const pages = [await cursor.read(15), await cursor.read(15)];
  assert.deepEqual(pages.map((page) => page.length), [15, 5]);
  await cursor.close();

  await client.query("BEGIN");
  await client.query(sell(1));
  console.log("fail over");
  await once(process.stdin, "data");
  process.stdin.destroy();
  await assert.rejects(client.query("COMMIT"), { code: "40001" });
  await client.query(sell(1));
  client.release();
  const total = await pool.query<{ sold: string }>("SELECT sum(sold) AS sold FROM node_seats");
  assert.deepEqual(total.rows, [{ sold: "21" }]);
  await pool.end();
  console.log("passed");
}

void main();
