# How tests share a machine

**The problem.** Three of six submissions failed on one test each. In one, a subtest's kill made a lead go home 26 s later, during another subtest of the same cluster. The rest came from load: 29 packages ran the real binary,
four limited their own clusters, each as if it were alone, and the others ran one test at a time.

**Faults.** `devtest.Share` returns a type with no faults. That alone would not stop a parent from passing its own cluster to subtests, which is how the bug came about, so a fault also compares the running test's function with its cluster's owner's.
Go gives a helper no other way to know which test calls it. Sixteen tests and scenes moved to clusters of their own.

**Cores.** Each cluster takes file locks, one for each core that it wants, from a folder that all packages and checkouts share. A lock ends with its process, so a killed test leaks none.

| Option | Result |
|---|---|
| A limit in each package | It can't see the other packages. |
| Every test that starts PostgreSQL takes a core | Not built: a package of 80 short tests that run in turn would queue 80 times behind whole clusters. |
| Pinning a cluster to its cores | Not built: clusters mostly wait for timers, and burst when they start or copy. |
| One core and one for each shard | `make test` took 19 minutes, mostly beside an audit and chaos, and kept all 32 cores busy. Beside other work, one test in each of two further runs failed by slowness alone. |
| **Two cores and one for each shard,** and more for tests that judge slowness | Kept, since the suite is bound by CPU and more clusters at once gain little. Its time was not measured. The aim of 12 minutes is missed. |

One test at a time gathers its cores, or small ones would starve a large one. A test that has cores takes no more, or two could wait for each other.

**The race detector** found two races in tests, where a timer of `synctest` wrote what the test had read with no lock between, and one in the product: a connection's last cancel request could ask for its socket's path while the folder was being closed. It makes one copy of a 64 MB row outlast a link's patience, so three such tests run only without it.

**Stop points** are behind a build tag, so that a released binary can't be held by whoever listens on its machine. The sleeps that remain in the scenarios mostly give a wrong answer time to arrive, which no stop point can replace.

## Where the time goes

One run of the whole suite with `TEST_FLAGS=-v` gave each test's time and wait. Other work shared the 32 cores, so the figures are high. The aim of 15 minutes is not met, and nothing has been changed for it yet.

644 tests waited over a second for their cores: 159 s at the median, and 416 s at most. So a package's time is mostly its tests' waits.

| Package | Seconds |
|---|---|
| `scenario` | 1,031 |
| `scenario/damage` | 800 |
| `postgres` | 576 |
| `release` | 528 |
| `scenario/vouch` | 500 |
| `cmd/zoneproof` | 469 |
| `test-steps`, all 72 faults and 16 joins | 118 |

**A wrong guess** was that `test-steps` is long because it runs its faults in turn. It ended first. The lead to follow is the reservation: at one look, with all 32 cores reserved, 35% of the CPU was idle.
The queue is not fair either, so a package with few tests can wait behind one with many.
