# A value that is logged already needs no gate

## Problem

An ORM's checkout locks a row with `FOR UPDATE`, inserts its order with `RETURNING id`, and commits. The id comes from a sequence, and no value may be given twice, so that
result waited for a round of the gate (rule 1). Each checkout so made two rounds, and held its row across the first. An insert into a table with no sequence waited too, if any other table had one.

PostgreSQL logs a sequence 32 values ahead. So for most values, that round made nothing durable that mattered.

## Options

| | Verdict |
|---|---|
| **Compare the position on the sequence's page with the durable one** | Chosen. It needs no knowledge of increments, resets or checkpoints |
| Follow sequences' records in the WAL, and compare the drawn value | The node learns that value only for interleaved sequences, and would have to follow each one's file |
| Find the sequences by the transaction's locks | `pg_locks` is [dear](tame.md#problem) |
| Read the page in the statement's own pipeline | It saves a wake-up of the backend, but the node can't tell beforehand whether rows will come. Not built |

## Proof

1. `nextval` gives a value without logging only if the sequence's last record covers it. Logging sets the page's position to that record's end, and so does `setval`. The position never falls.
   So if it is read after a draw, the WAL up to it covers that draw, whichever backend wrote the record.
2. A position that has passed the gate is in the log of every later primary (rule 6). That one has replayed the record, or a later one, and so gives none of those values again.
3. The node must know every sequence that the transaction may have drawn from. It asks only if all its statements were [tame](tame.md), and no DDL has begun since before it did. A tame statement draws only by
   the defaults and identities of tables that it names. `inert/sources.sql` lists those sequences for each table. It marks a table whose list may not be whole: one with a computed argument to `nextval`, with a
   default that calls a function of ours, or with its parent's identity. Such a table's values wait as before.
   Tables are found by the words of their names. PostgreSQL cuts a name short at 63 bytes, so a statement's last word may differ from the catalog's. A statement that may name such a table is not tame.
   The first build lacked this, and let such a table's values out unchecked (`TestANameThatWasCutShortHidesNothing`).
4. Values that the node uses up to keep a sequence level are shown by no tame statement.

The result is then provisional like any other, and needs its lease. If any position lies beyond the durable one, the result waits at the gate.

**Tests.** `TestAValueSkipsTheGateOnlyIfItsRecordIsDurable` shuts the gate. In `TestASequenceGivesNoValueTwiceAcrossAFailover`, a client draws from a primary whose WAL reaches nobody: it gets the values up to 33, and the next primary's are higher.

## Figures

`pgbench` ran such a checkout through the door, on two shards with zones 1 ms apart and 8 cores. The builds took turns three times, on a busy machine that disturbed two of the earlier build's runs.

| | Before | After |
|---|---|---|
| Checkouts of one row a second | 131; 54; 95 | 172; 169; 143 |
| Of many rows, from 48 clients | 1,687; 1,651; 1,188 | 1,777; 1,778; 1,694 |
| Mean time at 300 a second, ms | 11.5; 12.7; 45.7 | 9.8; 12.2; 10.6 |

The later build also had [cheaper built-ins](turns.md#smaller-changes). With those alone, one row gave 120, 118 and 144, against 123, 121 and 128. `--style orm` now gives the sale that checkout, and [its figures](turns.md#together) are from a quieter machine.

**What it costs.** The node asks the backend once more for each such result. On a shard that draws thousands of values a second, the latest record is seldom durable yet, and that question is wasted.

**A wrong step.** The first build gained nothing. A statement that named its table twice was taken to have an unlisted sequence, which errs on the safe side, and the tests had named it once.
