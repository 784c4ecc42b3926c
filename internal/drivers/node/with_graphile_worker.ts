// The queues' test's shop for graphile-worker.
import { Logger, run } from "graphile-worker";
import { ordering, pool, serve } from "./counter.js";

async function main(): Promise<void> {
  const runner = await run({
    concurrency: 4,
    logger: new Logger(() => (level, message) => (level === "error" ? console.error(message) : undefined)),
    taskList: { mail: async (order) => void (await pool.query("INSERT INTO mails VALUES ('graphile-worker', $1)", [order])) },
  });
  await serve(ordering("graphile-worker", (client, order) => client.query("SELECT graphile_worker.add_job('mail', $1)", [order])));
  await runner.stop();
  await pool.end();
}

void main();
