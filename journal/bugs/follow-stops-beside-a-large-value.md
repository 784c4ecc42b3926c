# `load --follow` stops at an update beside a large value

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** A row holds 34 MB, and another of its columns changes. The load and the cut-over both end with 54000.

**Cause.** The follower selects the unchanged value back from the cluster, in one row.

**Fix.** It reads the row in pieces of at most 32 MiB. A delete from a table with no key no longer sends large values as parameters, which had the same limit.

**Test.** `TestAnUpdateBesideALargeValueIsFollowed`.
