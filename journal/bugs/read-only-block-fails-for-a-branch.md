# A read-only block fails for a branch that it doesn't take (open)

**Found by** `TestGeneratedScripts`, with the seed 40072 at 456012ec. Release 0.3.1 has it too.

**How it showed.** On several shards, after `BEGIN READ ONLY`, these get 25006, "cannot execute UPDATE in a read-only transaction". PostgreSQL runs them. Nothing is changed.

```sql
DO $$BEGIN IF false THEN UPDATE prices SET k = 1; END IF; END$$;   -- a reference table; a function fails alike
DO $$BEGIN IF false THEN CREATE INDEX ON prices (k); END IF; END$$;
```

**Cause.** The router plans for what code could do, and the steps that it adds for a reference table's write or for DDL update the cluster's own tables, whether or not the code has done anything.
By reading, those are in `claim_edits` and at the start of DDL. Dynamic SQL, and a block with DDL that reads an unsharded table, take another path and work.

**Left to try.** Plan such code as a plain read if the transaction was read-only from its start, since any write then fails by itself.

**What to do.** Leave out `READ ONLY`, or move the branch to a function of its own.

**Test.** `TestTablesFromQueries`, "branches not taken", is expected to fail. The scripts' grammar leaves this case out.
