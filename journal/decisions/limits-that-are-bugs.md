# Limits that are bugs

**Problem.** A review of release 0.3.0 counted as a bug each documented limit that can lose data or give a wrong answer. Release 0.3.1 fixed some, and gave others a test that is expected to fail. Those have their entries in [bugs/](../bugs).

These are the rest. They stay open, and have no such test. No fix was tried, for want of time, unless a row says so.

| It takes | Then | More |
|---|---|---|
| A consumer that is a day behind, or has another shard's position | It misses changes, and in the second case not always with an error | [The stream's limits](stream-limits.md) has what was weighed |
| A vouch that loses writes | Some sequences repeat values, and a reference table's lost cascade is never found | [Sequences](../bugs/vouch-sets-sequences-back.md), [reference tables](../bugs/vouch-splits-reference-table.md) |
| An `oid` column | Dumps, loads and the stream carry each shard's own numbers | [OIDs](../bugs/unseen-oids-and-binary-cursors.md) |

The fixes of 0.3.1 also leave narrower gaps that have no test. [Which pages a seat keeps](pages.md) and [whose rights code runs with](whose-rights.md) describe them.
