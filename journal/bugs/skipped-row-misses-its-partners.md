# A row that a trigger skips never meets its other partners (open)

**Found by** the developers, who took it for a limit.

**How it shows.** `UPDATE ... FROM` joins each row with several of other shards, and a `BEFORE` trigger takes only some of their values. PostgreSQL tries each partner until one passes. Here the row stays as it was, unless the last one does.

**Cause.** The write that follows the search has one set of values for each row.

**A failed fix.** The write joined each row with the numbers of its partners, and looked the values up by both. That gave the right rows, but tested each as often as any had partners. An independent tester found that 5,000 rows took over 15 s and not 0.7 s, under any `BEFORE` trigger, if one had 5,000 partners. It was undone.

**Left to try.** A bound on those tests kept that case quick, but leaves out such a row's last partners. A join with the pairs themselves needs a hash join, which PostgreSQL may not choose.

**Test.** `TestWhatShardsDecideAlone/a_skipped_partner` is expected to fail.
