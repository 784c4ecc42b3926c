# `refresh-collations` passed rows that no longer fit

**Found by** the developers, who had listed it as a limit.

**How it showed.** After a library changed a collation, a stored range of text could have its bounds reversed, and a domain inside an array or a row could fail its check. Under a nondeterministic collation, a child could cease to match its parent. The refresh reported none of these.

**Cause.** It tested only columns whose own type is a domain, and no foreign key.

**Fix.** It writes each such value as text and reads it back, which has PostgreSQL check every range and domain inside.

It also tests each foreign key whose equality a library may decide. Such a key has both ends on one shard, since keys that span shards must be deterministic. One query of both tables would run one owner's code as the other,
which rules out `VALIDATE CONSTRAINT`. So the child's owner lists the keys of 256 pages at a time, and the parent's owner looks them up in the rebuilt index.

**Wrong turns.** The first fix left foreign keys out, in the belief that a parent could be on another shard. The second tested keys of every extension's type, and an independent tester showed that it blamed a sound `seg`, whose text is rounded.

**Cost.** While the cluster is stopped, a refresh reads each such child once more. That includes keys of any type that holds text, such as `citext`.

**Tests.** `TestAShardWhoseVersionsHaveDrifted` and `TestARefreshFindsAKeyThatNoLongerMatches`.
