// What the shops of the queues' test share. See queues_test.go.
import { createInterface } from "node:readline";
import { Pool, type PoolClient } from "pg";

export type CheckOut = (order: number, end: string) => Promise<unknown>;

export async function serve(checkOut: CheckOut): Promise<void> {
  console.log("open");
  for await (const line of createInterface({ input: process.stdin })) {
    const [order, end = ""] = line.split(" ");
    try {
      await checkOut(Number(order), end);
      console.log(true);
    } catch (error) {
      console.error(error);
      console.log(false);
    }
  }
}

export const pool = new Pool().on("error", console.error).on("connect", (client) => client.on("error", console.error));

// Makes a checkout that stores its order, and queues a job in the same transaction.
export function ordering(shop: string, queue: (client: PoolClient, order: number) => Promise<unknown>): CheckOut {
  return async (order, end) => {
    const client = await pool.connect();
    try {
      await client.query("BEGIN");
      await client.query("INSERT INTO orders VALUES ($1, $2)", [shop, order]);
      await queue(client, order);
      await client.query(end);
      client.release();
    } catch (error) {
      client.release(true);
      throw error;
    }
  };
}
