# A statement that crashed PostgreSQL was sent to each new primary

**Found by** an independent tester of the fixes of storage. Release 0.3.0 has it too.

**How it showed.** One `SELECT` that meets a bug of PostgreSQL 18.6 crashed a shard's three seats in turn, with 11 to 15 exits in their logs, and then got 40001.

**Cause.** The router couldn't tell a statement that crashed its backend from one that was only running at a crash. It sent either again for 9 s, under rules 12 and 13.

**Fix.** PostgreSQL warns every backend of a crash, except the one that died first. So a node gives a reason of its own for a backend that dies with no word, or with a panic (`wire.Crashed`).
After that reason from two epochs of one shard, or from a replica and a primary, the router gives 40001 (`router/txn/crashes.go`).

| Other options | Why not |
|---|---|
| Stop after any two losses | That fails bystanders that meet two failovers |
| Stop after one crash | A kill for lack of memory looks the same, and one fault should cost no error |

**Cost.** Such a statement still costs two crashes, and more if a failover overtakes the node's reply or the node is of an earlier release. A statement whose PostgreSQL is killed outright twice in its 10 s
is taken for the cause. So is a bystander of two crashes whose `client_min_messages` hides the warning.

**Test.** `TestAStatementThatCrashesPostgreSQLIsNotSentAThirdTime`. An independent tester found it weaker than its name, since it allows four tries and its bystander may have ended.
That tester killed 53 backends beside 32,000 writes. No applied write got 40001, and none was lost.
