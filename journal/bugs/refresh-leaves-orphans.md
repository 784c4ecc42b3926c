# `refresh-collations` passed rows that no longer fit (partly open)

**Found by** the developers, who had listed it as a limit.

**How it showed.** After a library changed a collation's order, a stored range of text could have its bounds reversed, and a domain inside an array or a row could fail its check. The refresh reported neither.

**Cause.** It tested only columns whose own type is a domain.

**Fix.** It writes each such value as text and reads it back, which has PostgreSQL check every range and domain inside.

**Still open.** Under a nondeterministic collation, a child may match its parent only in the old library. The refresh doesn't look for such orphans.
It runs on each shard alone, while none serves, so it can't see a parent on another shard. And one query of two owners' tables would run the code of one as the other. No check of the remaining keys was built.

**What to do.** After a refresh, drop and add each foreign key that has such a collation.

**Tests.** `TestAShardWhoseVersionsHaveDrifted`. `TestARefreshFindsAKeyThatNoLongerMatches` is expected to fail.
