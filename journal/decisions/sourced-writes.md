# A write may read from anywhere

## The problem

A write had to be one that each shard could run alone. So `UPDATE orders ... WHERE event = $1 AND buyer IN (SELECT buyer FROM banned)` worked for the events of shard 0, and was
refused for the rest. So were `nextval` in an `UPDATE`, and a lock in a join. `INSERT ... SELECT` could not fill a table under another key.

## Options

They were judged by argument, and only the last was built.

| Option | Verdict |
|---|---|
| Send the other tables' rows to the shards that write, and run the statement there as written | The fewest rounds, and PostgreSQL would check changed rows again itself. But the written table is then read under a later snapshot than the rest. One commit that lifts a ban and adds an order would have that order cancelled |
| The same, with the write paused at the cut | Its parameters are bound before it can pause, and they are what the cut has yet to give |
| Read at one cut, lock, and test a changed row's new version against the old partners, as PostgreSQL does | The router would have to keep those partners, and all that a correlated subquery might come to need |
| Read at one cut, lock, and read again if any row has changed | Chosen. [Batches](batches.md) already do it |

## The steps

1. Take the statement's lock on its table, on shard 0 or else the lowest that serves.
2. Run all its reading as one query, which may be merged. For an `INSERT`, that is its source, or the cells of `VALUES` that have a subquery. Otherwise it is a *search*, which gives
   each matching row's version, and the assignments and outputs that use other rows.
3. After a search, lock those versions. If one is no longer current, go back to step 2.
4. Call each `nextval` once for each row.
5. Run a write that reads no other table, with those values as its parameters. A `SELECT` just returns them.

The statements of steps 2 to 5 are planned as a client's are, with all the same refusals. Only a statement that has no other plan gets here.

## Proof

Let C be the cut of the last step 2. The claim is that one PostgreSQL, in `READ COMMITTED`, does the same if the statement's snapshot is C.

- **C is a snapshot that it could have.** It is taken after the client sent the statement and before the answer, has the transaction's own earlier writes, and has all of each commit or none (rules 19 and 20).
  An earlier search leaves nothing but locks, since a query that writes, draws or changes a setting is refused.
- **No `LOCK` comes between C and the write.** A conflicting one needs every shard that has the table. So it ended before step 1, or is not complete until this transaction ends.
  Step 1's shard joins the commit, as a `LOCK`'s do, so a failover that drops the lock fails the transaction. A write to another shard thus commits in two phases.
- **It reads the same.** Under one snapshot, PostgreSQL's reading doesn't see the statement's own writes, so it may as well all come first. The exception is a volatile function that reads a table, which is refused in the query.
- **It changes the same rows.** Each is locked, and is the version that C shows. So PostgreSQL would find no newer version, check nothing again, and use the values that it computed under C. It would not visit any other row.
  Of a row's several partners in a join it takes any one, and the router takes the last for all columns. Under a `BEFORE` trigger both [try each](../bugs/skipped-row-misses-its-partners.md).
- **The write's own snapshot decides nothing.** It names locked versions. Unique indexes, `ON CONFLICT`, foreign keys and volatile triggers go by the latest state in PostgreSQL too. Whatever would use that snapshot is refused:
  a table in `ON CONFLICT` or `RETURNING`, and a policy or `STABLE` function that reads one.
- **Policies and privileges agree.** A search and a lock meet the policies of `SELECT` and `UPDATE`. So the table's must all be `FOR ALL` with one condition, or `FOR INSERT`, and the role must be able to read and lock it.
- **Values arrive as they left.** They travel as text with their types, and PostgreSQL makes the assignment casts in the write. A literal with no type stays there. Settings and types whose text doesn't read back are refused.
- **It has one time.** `now()` is the transaction's. Each step may have its own `statement_timestamp()`, so only the query or the write may call that.
- **`nextval` gives what it could have.** No snapshot concerns it. It is drawn ahead only where PostgreSQL calls it once for each row, and only after the locks, so a search that repeats wastes no number.

PostgreSQL itself keeps its first snapshot when it has waited for a row that changed. Here the statement then acts as if it had arrived just after that commit. The race test accepts either of the stock server's two answers, and no mixture.

## Where it falls short

- A search that repeats can leave [spare locks](../bugs/batch-locks-spare-rows.md).
- If a trigger, or a default other than an insert's serial, draws from the same sequence as the statement, its values come after all the statement's own. An `INSERT` that the router must run again draws again, and so leaves a gap.
- A domain's check runs again on a value that had that domain. So a `NULL` that an outer join has put in a `NOT NULL` domain is rejected.

## Wrong guesses

The first design had no step 1. `INSERT ... WHERE NOT EXISTS` would then read while another transaction held `LOCK ... IN EXCLUSIVE MODE`, and write after it, beside the row that it should have seen.
The step then took any shard that was at hand, and deadlocked with a `LOCK` that had begun on shard 0. The price of the cure is a backend there for each such transaction.

A merged query could not give the version of a row that it had gathered, so a join of two sharded tables by another column had no search. The table's scan now computes it.

## A change of key stays refused

It would be a `DELETE` on one shard and an `INSERT` on another. A transaction that waits to update that row by its id would find it gone, and report no row, where PostgreSQL follows it to its new version. That is a lost update.
PostgreSQL has the same trouble between partitions, and marks the old version so that the waiter gets 40001. No SQL can set that mark. The wrong triggers and foreign keys' actions would fire too.

**Tests.** `TestRewrittenStatements/sourced`, and the rule `sourced` of `TestGeneratedStatements`.
