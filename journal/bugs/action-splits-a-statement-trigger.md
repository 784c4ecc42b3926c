# A foreign key's action split a statement's trigger

**Found by** an independent tester of clients, in release 0.3.0.

**How it showed.** An update changed two parents under an `ON UPDATE CASCADE` that spans shards. A local cascade led on to a table with a statement-level trigger. That fired twice, each time with half of the rows, so its check passed what PostgreSQL refuses.
A delete under two such foreign keys did the same.

**Cause.** The router runs one statement for each changed key and for each foreign key. It looked for such triggers only on the referring table itself.

**Fix.** The plan of each of those statements shows whether it reaches one. A second that does gets 0A000, as the manual says of such triggers, and the client's own statement counts too. One alone fires it as PostgreSQL does, and still works.

**Second fix.** An independent tester of the first found that it refused a one-row delete under two `ON DELETE SET NULL` keys, for a grandchild's trigger that neither could fire.
Only sharded tables listed the columns whose update cascades, and a local `ON DELETE SET NULL` counted as passing updates on. Unsharded tables now list them too, and that action no longer counts.

**Cost.** The refusal also comes if the two statements reach different triggers, or if the client's is a block or has a `WITH` that writes.
A `BEFORE UPDATE` trigger on the referring table counts as changing any column.

**Test.** `TestSpanningConstraints/split_triggers`.
