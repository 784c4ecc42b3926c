# Runs of release 0.1.0's operations

These runs checked the control plane, upgrades, the operations guide and the chaos command before the first release. They have not been repeated since.

## Thousands of planned failovers

`dev up --shards 2 --rtt 1ms --drills 200ms` made 3,000 planned failovers under `onsale --rate 200 --events 20 --connections 8`,
once, on an otherwise idle 8-core AMD EPYC virtual machine. No client saw an error, and the change stream passed its audit. In
`control status --json`, the stalls had a median of 67 ms, 99% were within 108 ms, and the longest was 214 ms.

| Failovers | Median stall | 99% within | A node's memory, without PostgreSQL | Its disk | A router's memory | The control plane's |
|---|---|---|---|---|---|---|
| 1 to 250 | 58 ms | 72 ms | 13 MiB | 61 MiB | 14 MiB | 13 MiB |
| 751 to 1,000 | 61 ms | 75 ms | 14 MiB | 86 MiB | 15 MiB | 14 MiB |
| 1,751 to 2,000 | 65 ms | 82 ms | 14 MiB | 126 MiB | 12 MiB | 14 MiB |
| 2,751 to 3,000 | 79 ms | 110 ms | 15 MiB | 159 MiB | 15 MiB | 14 MiB |

Of the last 159 MiB, 143 were WAL, which a node keeps up to `wal_keep_size`. The stall rose by about 20 ms over a shard's 1,500
epochs, two years of the default drills. That has not been traced; PostgreSQL's history of timelines gains a line with each.
`go test ./internal/control -run '^$' -bench ThousandDrills -benchtime 1x` prints such a table for the first 1,000.

## With the services down

A sale ran through three faults with the control plane, etcd and the registry up, killed or frozen: five runs of each, in
rotation. All 15 passed their checks. Each cell has the median and the range, in milliseconds.

| | Up | Killed | Frozen |
|---|---|---|---|
| Longest checkout, when a zone restarts from its disks | 243 (206–397) | 258 (197–619) | 311 (188–379) |
| when another zone is lost | 200 (149–380) | 175 (144–236) | 189 (145–437) |
| when a primary sleeps for 20 s | 442 (289–587) | 409 (348–550) | 471 (364–520) |
| Longest silence of any shard's change stream, in the first | 246 (200–288) | 257 (179–307) | 211 (183–425) |
| in the second | 194 (154–225) | 198 (162–215) | 199 (168–248) |
| in the third | 446 (372–494) | 446 (415–550) | 423 (407–436) |

The differences are within those between runs. Each run was `dev up --shards 4 --rtt 1ms --drills 0` under
`onsale --rate 3000 --connections 64 --duration 50s` and `changes --shard all`, on an otherwise idle 8-core AMD EPYC virtual
machine. The faults were `kill`, `lose-mark` and `start` of `zone:a`, `kill zone:b` for 3 s, and `pause primary:0`. Checkouts
that a lost router failed are left out. `TestServingNeedsNoService` applies the same faults.

## Upgrades under a sale

On loopback addresses of one busy 32-core machine, six shards were upgraded three times in a row under
`zoneproof onsale --rate 1000 --duration 110s --connections 32`. Each upgrade took 15 to 19 s with `--soak 1s`. None of the
109,427 requests failed an attempt, the longest took 346 ms, and none of 7,059 further connections by `psql` failed.

## Following the operations guide

It was followed on ten two-core virtual machines and a workstation, with 8 shards, under `onsale --rate 300 --connections 16`
and its audit of the change stream. Every sale passed its checks.

| Procedure | What buyers saw |
|---|---|
| An upgrade with the default soak, with the control plane and etcd killed for 20 s halfway; then its rollback | No error. The longest checkout took 304 ms. |
| Replacing the authority: six restarts of a zone, three of them with a reboot | 22 broken connections to the restarted routers, and two 40001s. 221 ms. |
| Retiring a machine with 8 seats, with the same 20 s outage halfway | No error. 193 ms. |
| A machine with 4 seats dies, and is left to the control plane | No error. 182 ms. Every shard was whole after 605 s. |
| A zone is lost with its disks, a second one's nodes reboot and are vouched for, and the first is reinstalled | Writes were refused from the reboot until `vouch`. |

The units ran under systemd 252, as the first process of a PID namespace, and a reboot ended that namespace and emptied `/run`.
The binary and units were copied by hand, PostgreSQL and etcd were conda-forge's,
the registry was Debian's, and files went by HTTP instead of `scp` and `ssh`.

## Chaos

These ran on AMD EPYC virtual machines.

| Flags | Result |
|---|---|
| `--seed 4002 --duration 65m`, sharing eight cores with another run | Passed: 1,668 faults, 858 elections, and 1.5 million changes to 5,823 killed and resumed consumers. The longest recovery took 11.5 s. The largest node stayed near 40 MB and router near 60 MB. The folder grew to 1.7 GB, over half of it change logs. |
| `--seed 902 --duration 60m`, on a busy machine | Passed: 1,533 faults, 776 elections, 115,557 sales across shards and 1.6 million changes. The longest recovery took 9.6 s. |
| `--duration 20m`, seeds 400 to 403, 409 and 410, on four cores each | All passed: 3,418 faults. The longest recovery took 4.5 s. |
| `--seed 91 --duration 10m --sale 30s --hold 1s` | Passed: 664 faults and 315 elections. The longest recovery took 2.9 s. The command held 360 MB by the end, and the folder 750 MB. |
| `--sale 60s --hold 2s --rate 200`, seeds 801 to 803 for 10 to 12 minutes each, on a busy machine | All passed: 1,429 faults, and 52,536 transfers between shards. The longest recovery took 4.6 s. |
| `--seed 81 --duration 4m --sale 45s --hold 2s --shards 2 --rate 300`, on two cores, not as root | Passed: 111 faults and 48 elections. |
