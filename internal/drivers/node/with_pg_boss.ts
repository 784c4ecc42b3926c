// The queues' test's shop for pg-boss.
import { PgBoss } from "pg-boss";
import { ordering, pool, serve } from "./counter.js";

async function main(): Promise<void> {
  const boss = new PgBoss({ application_name: "pg-boss" });
  boss.on("error", console.error);
  await boss.start();
  await boss.createQueue("mail", { partition: true });
  await boss.work<{ order: number }>("mail", { batchSize: 100, pollingIntervalSeconds: 0.5 }, (jobs) =>
    pool.query("INSERT INTO mails SELECT 'pg-boss', unnest($1::int[])", [jobs.map((job) => job.data.order)]),
  );
  await serve(
    ordering("pg-boss", (client, order) => boss.send("mail", { order }, { db: { executeSql: (sql, values) => client.query(sql, values) } })),
  );
  await boss.supervise();
  await boss.deleteQueue("mail");
  await boss.stop();
  await pool.end();
}

void main();
