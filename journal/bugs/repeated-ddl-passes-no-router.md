# Repeated DDL stored something else than the other shards had (open in part)

**Found by** an independent tester of the operator's tools.

**How it showed.** A shard had lost DDL, and the operator repeated it as the manual said.

- With a stored time zone, `ALTER ... TYPE timestamptz` moved that shard's old rows by two hours.
- A trigger's `NOTIFY` reached no listener from that shard.
- `ALTER ROLE ... VALID UNTIL`, stored settings, `UNLOGGED` tables, `CREATE TABLE AS` and materialized views were refused, so the shard stayed down.

Reading the router for more of the kind showed that `ADD COLUMN ... DEFAULT now()` gave old rows the time of the repeat.

**Cause.** Those steps pass no router. Routers apply stored settings, mark the statements that store them, and rewrite some DDL.

**Fix.** In such a transaction the shard applies the role's stored settings that bear on DDL, unless the session has set them, and takes stored settings and limits (`11_lost_ddl.sql`). It refuses a body with `NOTIFY`, and a new
column whose old rows would take a value that is not constant. The manual has the operator copy functions, views and policies from another shard, and gives the forms of the other statements.

**Not chosen.** A router could repeat the DDL itself. But it plans by the newest catalog, which already has that DDL's effects, and only the lagging shard has the one from before.

**Still open.** Nothing compares the result with another shard's. An operator who repeats other DDL, or leaves out a setting of the client's own session, is not told. A trigger or a view that is not copied from another shard lacks
the router's shared clock, or its order for ties.

**Cost.** Each command of DDL fires up to two more event triggers, which return at once in a client's session.

**Test.** `TestRepeatedDDLStoresWhatTheOtherShardsHave`. Its check that other DDL is refused is expected to fail.
