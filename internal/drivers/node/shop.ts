// The pools' test's shop for node-postgres. See pools_test.go.
import { setTimeout as sleep } from "node:timers/promises";
import { Client, Pool, type PoolClient } from "pg";

const BUYERS = 8;
const PAUSE_MS = 25;
const [shop, ...urls] = process.argv.slice(2);

// With no front door, each connection goes to a router at random.
class AnyRouter extends Client {
  constructor() {
    super({ connectionString: urls[Math.floor(Math.random() * urls.length)], connectionTimeoutMillis: 1000 });
  }
}

const pool = new Pool(urls.length > 1 ? { Client: AnyRouter } : { connectionString: urls[0] });
// Without these listeners, any broken connection would end the process.
pool.on("error", () => {});
pool.on("connect", (client) => client.on("error", () => {}));

async function checkOut(buyer: string, n: number): Promise<boolean> {
  let client: PoolClient | undefined;
  try {
    client = await pool.connect();
    await client.query("BEGIN");
    const order = await client.query("INSERT INTO orders VALUES ($1, $2) ON CONFLICT DO NOTHING", [buyer, n]);
    if (order.rowCount === 1) {
      await client.query("INSERT INTO charges VALUES ($1, $2)", [buyer, n]);
    }
    await client.query("COMMIT");
    client.release();
    return true;
  } catch {
    client?.release(true);
    return false;
  }
}

let closed = false;
process.stdin.on("end", () => (closed = true)).resume();

async function buy(buyer: string): Promise<void> {
  for (let n = 0; !closed; n++) {
    const start = performance.now();
    let failures = 0;
    for (; !(await checkOut(buyer, n)); failures++) {
      await sleep(PAUSE_MS);
    }
    console.log(`${buyer} ${n} ${Math.round(performance.now() - start)} ${failures}`);
    await sleep(PAUSE_MS);
  }
}

void Promise.all(Array.from({ length: BUYERS }, (_, i) => buy(`${shop}-${i}`))).then(() => pool.end());
