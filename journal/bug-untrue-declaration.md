# A function that declares `keeps_to_shard` untruly sees one shard's rows (open)

**Cause.** The declaration exists for code whose keys no router can trace, and is believed as `IMMUTABLE` is.

**Fixed around it.** Such a function can no longer truncate a table on one shard, replace the node's statements, choose a trigger's time, write unseen in a read of several shards, or leave a prepared statement
or a seed for the next client. The last costs a round trip after each transaction that runs code, in a database that has such a function.

**Open.** Its answer can be wrong, and a setting that its dynamic SQL changes ends with the transaction. No check on the shard can tell. Take a declared function that counts `seats WHERE id = $1`. The declaration is true while each id
belongs to one key, and becomes untrue once another shard stores the same id. The statement, the catalog and the caller's shard are the same before and after, and so was the answer when this was run.

| Option | Why not |
|---|---|
| Believe it only of dynamic SQL, and trace static queries as usual | Tried. That function was refused while its declaration was true too, though 0167ef1's manual offers it for just such code. Dynamic SQL could still be untrue |
| Run the function on every shard, and compare | Its writes would happen on each, and every call would need all shards |
| Refuse the declaration | That ends every function that needs it |

**Tests.** `TestADeclaredFunctionLeavesNothingForTheNextClient`, and `TestWhatCodeMayDoAndSee/an_untrue_declaration`, which is expected to fail.
