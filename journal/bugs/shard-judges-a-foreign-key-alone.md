# A shard judged a foreign key by its own rows

**Found by** an independent tester of clients. Release 0.3.0 has it.

**How it showed.** A foreign key that spans shards, and that every row met, got 23503. In a `DO` block with a handler, the block succeeded and made no key. It took one of these:

- `REFERENCES` with no columns, where the shard key has another place in the parent's primary key.
- `NOT VALID` and `VALIDATE CONSTRAINT` in one statement or block.
- A block that first renames a table, or changes the parent's primary key. The developer found this form.

**Cause.** PostgreSQL checks one shard's rows. The router hides that error only for a key that it knows to span shards, and it judged by the catalog from before the statement.

**Fix.** The catalog says where the shard key stands in the primary key. And if a statement or block changes anything by which the router judges, any key that it checks is taken to span shards.
The first form now works. The others get the 0A000 that the manual gives for checking such a key beside other DDL.

**Cost.** With several shards, such a statement gets 0A000 for a true violation of a key within one shard too. A block is refused outright if it could also catch the violation.

**Wrong turns.** The first version refused these in a cluster of one shard as well. An independent tester then had a block refused that used only unsharded tables, and found that a table's first primary key was missed. The mend of that lost sight of a renamed unsharded parent, as the next tester showed.

**Test.** `TestSpanningConstraints/key_definitions`.
