# One pipeline, in three layers

## Problem

`router/session` had over 200 methods on one struct. The way from a statement to its shards stood twice, once for each
protocol, so every feature needed two entrances, and nothing in it could be tested without a cluster.

## What was chosen

| Package | Job | Its tests fake |
|---|---|---|
| `session` | Reads rounds of messages, keeps timeouts, skips or repeats commands after an error | The client, and both layers below |
| `execute` | Holds statements and portals, and gives each portal an executor | `execute.Tx` |
| `txn` | Parts, batches, resends, cuts, savepoints, settings and commits | `txn.Cluster` and its streams |

A simple query is an unnamed portal. It differs from a bound one in three places: its plan is found by its shape, its text
reaches a shard as one `Query` step, and its executor sends the row description too.

| Option | | |
|---|---|---|
| Turn a simple query into Parse, Bind and Execute before planning | Each new literal would be a new plan in the router and a new prepared statement on the node | Not built |
| Let executors handle parts and exchanges, behind an interface | That interface would be most of the old struct, and each executor would repeat the translation of types | Not built |
| Have executors describe requests, and the transaction run them | 18 methods when it was made, of which a scatter uses five | **Chosen** |

What needs no request, such as whether the transaction is in a block, is a plain `txn.State` that all three layers share.
Putting that behind the interface too would have doubled it, and every fake.

`execute.Session` later grew to 103 methods. It is now three layers, each embedded in the next: `preparer` plans and describes, `placer` routes and checks, and `Session` runs.
`txn.Coordinator` is [still large](simplifying.md), since every exchange reaches back to all of it.

## Cost

The router's CPU time for each transaction of `pgbench`, in µs. Two clusters of two shards, one of each build, ran side by side
with 16 clients at a fixed rate. Each figure is the median of five runs of 4 s, on a machine that other work kept busy.
Runs of one build differed by up to 25%, so none of these differences means anything.

| | Before | After |
|---|---|---|
| Read by key, simple protocol | 53.7 | 52.4 |
| The same, unnamed statement | 68.8 | 67.8 |
| The same, prepared | 65.7 | 65.4 |
| `BEGIN`, `UPDATE`, `COMMIT`, simple protocol | 248 | 252 |
| The same, prepared | 210 | 211 |
| `count(*)` of both shards, prepared | 265 | 269 |

## What planning costs

A router parses each statement's text once, and caches the plan. In the simple protocol, queries that differ only in plain numbers and strings share a plan. Functions' code is read when a plan is made, so it costs
a cached statement nothing.

| Planning and routing a one-row `UPDATE` | Time | Allocations |
|---|---|---|
| Extended protocol, cached | 0.22 µs | 0 |
| Simple protocol, cached shape | 1.2 µs | 7 |
| Not cached | 49 µs | 178 |

Measured with `go test ./internal/router/plan -run - -bench . -benchmem -cpu 1` on one core of a busy AMD EPYC.

Every router knows of DDL once it is acknowledged. For that, preparing or describing a statement takes a round trip to a primary,
unless it is unnamed and its `Execute` comes with it.
