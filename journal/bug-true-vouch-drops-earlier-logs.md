# A true vouch just after an upgrade drops the change logs (open)

**How it shows.** A tester of fixes had one zone down, rebooted the other two seats into this release, and vouched for them. No row was lost. But every log was dropped, consumers got 72000, and the stream halted
until `changes restart`. One such seat is enough, if it wins.

**Cause.** [An era](bug-stream-after-vouch.md) starts at what the voters know to have been durable. A log of an earlier release doesn't say of which epoch it is, so it proves nothing, and the era starts at the beginning.

**Not fixed.** Trusting the tip of such a log would be right if the log and the WAL are of one disk. With a newer log beside an older WAL, it would let a lost position pass. That was weighed and not built, since 72000 is a safe answer.
The fix that brought this stays, since the bug that it ended gave wrong rows.

**Test.** `TestATrueVouchRefusesNoConsumerOfAnEarlierReleasesLog` is expected to fail.
