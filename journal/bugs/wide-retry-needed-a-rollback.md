# A client that hung up on 40001 never got a wide transaction

**Found by** an independent tester, whose `load` retried one step for a minute under a stored `default_transaction_isolation`.

**Cause.** A router noted that a first query needs a [wide transaction](../decisions/wide-transactions.md) only when the refused one ended. A client that closed its connection
in place of a `ROLLBACK` ended none. So each retry in a new session got the same 40001, whose hint said to retry.

**Fix.** The router notes it with the error.

**Test.** `wideOnRetry`, in `TestRepeatableReadAcrossShards`.
