# A write by a domain's check was applied twice

**Found by** an independent tester of the door, in release 0.3.0. A developer found the second form.

**How it showed.** A client bound a value to a domain whose check writes, and never executed the statement. The answer was lost, and the next router ran the round again. The same came of `SELECT $1`, executed, if only the declared type named the domain.

**Cause.** The next router judged a round by what it executes. And a plan knows only the statement's text, so in the second form neither router expected a write.

**Fix.** A statement that is parsed, described or bound counts too. The first router reads a declared type's checks. The next takes any such type of a user's to write, if the database has a volatile function.

**Cost.** After a lost router, such a read waits for every shard's primary, as a lone write does.

**Test.** `writes of a check`, in `TestSessionsMove`.
