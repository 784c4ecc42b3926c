# A rollback to 0.2.0 can outrun the recall of advisory locks

**Found by** the full test run, in which `TestThePreviousReleaseUpgradesUnderASale/0.2.0` failed once and had passed many times. Release 0.3.0 has the same code.

**How it showed.** A zone was rolled back and at once given a shard's lead. An advisory lock of that shard's then got 40001 after 9 s. No lock was granted twice.

**Likely cause,** from reading, since the run kept no logs. Routers [recall all locks](../decisions/spreading-advisory-locks.md) when they see a node of 0.2.0, but looked only every 500 ms. Once such a node leads, its shard can give up none.

**Fix.** Release 0.3.1 looked every 40 ms, which narrowed it. Later releases [run beside no node of 0.2.0](../decisions/mixed-releases.md#only-the-previous-release), so it can't happen.
