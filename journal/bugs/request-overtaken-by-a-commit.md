# A request for several keys could see a commit without an earlier one

**How it showed.** It was known from the proof of rule 19. A request that was already in PostgreSQL, and slow to take its snapshot, could miss a commit across shards under one key, and yet see under another key a
later commit by someone who had seen the first.

**Cause.** A request waits for prepared parts only as it arrives, and again when it gets a backend.

**Fix.** The primary notes which running requests each new part overtakes (`commits/run.go`). A commit that shares a key with such a request waits until that part is finished or the request has ended.
A commit across shards waits as it is finished, since at their `PREPARE` two could wait for each other. After a second it aborts the request instead.

**Limit.** This covers requests that name their keys. For one that may use any key, every commit would have to wait for unrelated prepared parts. [A later fix](lookup-overtaken-by-a-commit.md) pays that price.

**Tests.** `TestARunningRequestSeesNoCommitWithoutAnEarlierOne` in `node/serve`, and `TestAPartCommitsOnlyOnceNoRunCouldSeeItWithoutAnEarlierOne` in its `commits`.
