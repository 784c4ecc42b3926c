// The drivers' test's client for TypeORM.
import assert from "node:assert/strict";
import { once } from "node:events";
import { DataSource, EntitySchema, In } from "typeorm";

interface Show {
  id: number;
  name: string;
  tickets: Ticket[];
}

interface Ticket {
  showId: number;
  seat: number;
  state: "free" | "sold";
  version: number;
  changed: Date;
  show: Show;
}

const shows = new EntitySchema<Show>({
  name: "show",
  columns: { id: { type: Number, primary: true, generated: true }, name: { type: String, unique: true } },
  relations: { tickets: { type: "one-to-many", target: "ticket", inverseSide: "show" } },
});

const tickets = new EntitySchema<Ticket>({
  name: "ticket",
  columns: {
    showId: { type: Number, primary: true },
    seat: { type: Number, primary: true },
    state: { type: "enum", enum: ["free", "sold"], default: "free" },
    version: { type: Number, version: true },
    changed: { type: "timestamptz", updateDate: true },
  },
  relations: { show: { type: "many-to-one", target: "show", joinColumn: { name: "showId" }, onDelete: "CASCADE" } },
  indices: [{ columns: ["state"] }],
});

async function main(): Promise<void> {
  const db = await new DataSource({ type: "postgres", schema: "typeorm", entities: [shows, tickets] }).initialize();
  await db.query("CREATE SCHEMA typeorm");
  await db.synchronize();
  await db.query("SELECT zoneproof.shard_table('typeorm.show', 'id')");
  await db.query("SELECT zoneproof.shard_table('typeorm.ticket', 'showId')");
  const drift = await db.driver.createSchemaBuilder().log();
  assert.deepEqual(drift.upQueries, []);

  const made = await db.manager.save(shows, Array.from({ length: 10 }, (_, i) => ({ name: `show ${i}` })));
  const ids = made.map((show) => show.id);
  await db.manager.save(tickets, ids.flatMap((showId) => [1, 2, 3].map((seat) => ({ showId, seat }))));
  await assert.rejects(db.manager.insert(shows, { name: "show 3" }), { code: "23505" });
  const [page, total] = await db.manager.findAndCount(tickets, { relations: { show: true }, order: { showId: "ASC", seat: "ASC" }, skip: 2, take: 2 });
  assert.deepEqual([page.map((ticket) => [ticket.show.name, ticket.seat]), total], [[["show 0", 3], ["show 1", 1]], 30]);

  const sell = (seat: number, meanwhile?: () => Promise<unknown>) =>
    db.transaction(async (tx) => {
      const free = await tx.find(tickets, { where: { showId: In(ids), seat, state: "free" }, lock: { mode: "pessimistic_write" } });
      await tx.save(tickets, free.map((ticket) => ({ ...ticket, state: "sold" as const })));
      await meanwhile?.();
    });
  await sell(1);
  const failOver = async () => {
    console.log("fail over");
    await once(process.stdin, "data");
    process.stdin.destroy();
  };
  await assert.rejects(sell(2, failOver), { code: "40001" });
  await sell(2);
  await db.manager.delete(shows, { name: "show 9" });
  const sold = await db.transaction("REPEATABLE READ", (tx) => tx.countBy(tickets, { state: "sold", version: 2 }));
  assert.equal(sold, 18);
  await db.destroy();
  console.log("passed");
}

void main();
