# A partial unique index compared citext as text

**Who found it.** An independent tester of clients and connectors.

**How it showed.** Under `WHERE state IS NOT DISTINCT FROM 'sold'`, two shards both stored a seat as `Sold`. `NULLIF` and `CASE` did the same, and the opposite condition gave a false 23505.

**Cause.** Probes print the condition and read it back with only `pg_catalog` in the path. Those forms can't name their operator's schema, so they fell back on that of `text`.

**Fix.** A condition with such a form is printed and read under a path to the operators that the index depends on. The rest of the probe qualifies its names. Refusing such conditions would have left the indexes that exist unchecked.

**Cost.** A role that may not use those schemas gets 0A000.

**Test.** `unnamed operators`, in `TestSpanningConstraints`.
