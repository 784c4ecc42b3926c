# Partly open: damage that no checksum shows

PostgreSQL takes a page of zeros for unused, believes a file's length, and keeps no checksum of `pg_xact`. A seat with such damage gave too few rows, or the wrong ones, and counted as well for ever.

**What is mended.** The seats [compare their pages](comparing-seats.md) about once an hour, and one that differs from both others stops serving until an operator chooses. `TestDamageThatNoChecksumShowsIsFound` and
`TestSeatThatDiffersFromBothOthersStopsServing` show that.

A seat that copies also compares each blank page that comes before a written one with its own data. If it has rows there, and the leader's WAL shows no change or truncation since, it keeps its page,
and the leader yields. `TestCopyTakesAZeroedPageFromTheSeatsOwnData` shows that. It is not done for the end of a file, where two disks can't say which of them is right.

**What is not.**

- A query that meets the damage before a round does gets wrong rows. To close that, every read would need a second seat's answer.
- A primary that writes to a damaged page first sends the whole page to its replicas. So does a vacuum that removes rows whose commit was lost. The seats then agree, and are all wrong.
- A copy passes damage on. The third seat then keeps its data, but the two that are wrong serve until an operator chooses.
- Of sequences, and of indexes other than B-trees, only the presence of each page is compared. A page with no LSN, the visibility map and `pg_multixact` are not compared at all.

`TestDamageThatNoChecksumShowsNeverReachesAQuery` is expected to fail, and shows the first of these.
