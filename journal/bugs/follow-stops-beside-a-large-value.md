# `load --follow` stops at an update beside a large value (open)

**Found by** an independent tester of a user's move from PostgreSQL, in release 0.3.0.

**How it shows.** A row holds 34 MB, and another of its columns changes. The load and the cut-over both end with 54000.

**Cause.** The follower selects the unchanged value back from the cluster, in one row.

**Left to try.** Leave the value in place, or read it in pieces.

**Test.** `TestAnUpdateBesideALargeValueIsFollowed` is expected to fail.
