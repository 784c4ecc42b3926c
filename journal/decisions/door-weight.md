# A door on full cores

## Problem

Sixteen shards served 0.52 times as much through a door as straight to their routers, when all shared the same cores. The target is 0.8.

The door's thread ran for 42% of the time, and waited for a core for 57%. On five cores it ran for 16%. Moved to cores of its own, it served what direct clients do.
Linux gives each service, or each session of processes, an equal share, and there are hundreds here. A node needs a small part of its share. The door carries every request, so the whole cluster serves the door's share over its cost.

## What a request needs

This is a door before 16 shards and 12 routers, on five cores of a busy AMD EPYC virtual machine. It took 75 µs a request, and about 50 on a quiet one.

| For each request | Counted | The least |
|---|---|---|
| `sendto` | 3.0 | One for each answer, which makes under two |
| `recvfrom` | 3.9 | One for each question. Half of them find nothing |
| `epoll_pwait` | 1.4 | Near none, under a backlog |
| All system calls | 9.2 | About 4 |
| Context switches | 0.8; 0.1 while it starves | |

| Share of its CPU | % | Could be cut |
|---|---|---|
| The kernel, sending answers to clients and waking them | 27 | No |
| TLS and locks on the way there | 11 | By a client's `sslmode=disable` |
| Reading clients | 16 | The empty reads, about 3 |
| Writing and reading links | 15 | Only by [waiting longer](door-packets.md#lingering) |
| The poller and Go's scheduler | 11 | |
| Sessions and their bookmarks | 12 | About 3 |
| Watching the routers | 4 | Only by noticing a loss later |
| The runtime's monitor | 1 to 4 | **Done:** to 1 |

So the kernel's part for the clients alone is a third, and all the cuts in sight come to a fifth. An equal share would need a cut of more than half.

## Options

| | Gain | Verdict |
|---|---|---|
| [A calm monitor](wake-ups.md#the-monitor), as nodes have | Its share of a door fell from 3.6 and 4.4% to 1.1. That of routers fell from 4.1 and 4.6 to 2.2 and 1.8 | **Kept** |
| No TLS from a client on the same machine | 85 and 95 µs in place of 109 and 112, while calls were being counted | The client's choice, so the manual names it |
| No read that finds nothing | 3% at most | Not built. Go forgets a socket's readiness before each read, so it needs a loop of our own under TLS, and another way to see a close |
| [A second thread](waiting-threads.md) | See below | Kept for its own sake. A service's threads have one share between them |
| A time slice of 0.1 ms | None | |
| The door raises its own priority | As the next | It needs a privilege, and is the operator's decision |
| `CPUWeight=1000` in its unit | See below | **Kept** |

A weight takes nothing from others while cores are free, and on full ones only what the door needs for their own requests. `Nice` would add nothing, since it counts only within a cgroup.
The benchmark sets the weight through Linux's autogroups, which use the same mechanism. systemd has only checked the unit's syntax. `zoneproof dev up` sets none.

## Result

    taskset -c 0-15 scripts/time-door bin/zoneproof 16 30 12 --events 1024 --headliners 200 --clients 768 --connections 768

These are three runs of `ae5fffdc` on a quiet 32-core AMD EPYC virtual machine, with data in memory. The host withheld much CPU from the first. Every sale passed its checks.

| 16 shards | Requests a second | Times straight to routers |
|---|---|---|
| Straight to routers | 9,907; 12,338; 12,021 | |
| Through a door | 5,763; 7,078; 6,924 | 0.58; 0.57; 0.58 |
| With the weight | 9,612; 11,016; 12,333 | 0.97; 0.89; 1.03 |

**The target is met with the weight, and missed without.** The weighted sale comes last, when the cluster is warmest. With the variants taking turns inside one sale, a weighted door
served 13,600 to 16,800 transactions a second, and routers 17,000 to 20,300, which is 0.8. With one shard the weight changed nothing.
