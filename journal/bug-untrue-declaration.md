# A function that declares `keeps_to_shard` untruly sees one shard's rows (open)

**Cause.** The declaration exists for code whose keys no router can trace, and is believed as `IMMUTABLE` is.

**Fixed around it.** Such a function can no longer truncate a table on one shard, replace the node's statements, choose a trigger's time, write unseen in a read of several shards, or leave a prepared statement
or a seed for the next client. The last costs a round trip after each transaction that runs code, in a database that has such a function.

**Open.** Its answer can be wrong, and a setting that its dynamic SQL changes ends with the transaction. A shard can't tell a query that wanted only its caller's rows from one that wanted all: both read the
same rows there. Only refusing the declaration would end that, and with it every function that needs it.

**Tests.** `TestADeclaredFunctionLeavesNothingForTheNextClient`, and `TestWhatCodeMayDoAndSee/an_untrue_declaration`, which is expected to fail.
