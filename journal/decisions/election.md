# Elections: each shard chooses its own primary

## Problem

Three seats, one in each zone, hold a PostgreSQL log. When the primary is lost, another must take over in well under a
second, with every acknowledged write, while the control plane and its store are down. A seat may come back with an old
or empty disk, and may move to another machine while its former self runs on.

## Options

| Option | For | Against |
|---|---|---|
| A leader key with a lease in a central store | Little code, and well known | No failover while the store is down. Fencing rests on clocks. The store doesn't know who has the WAL |
| A Raft library in each shard | A proven core | It elects by its own log, but the log that matters is PostgreSQL's, which it can neither append to nor truncate. It assumes that disks never go back |
| **Raft's vote over PostgreSQL's log, as a pure state machine** | One log. No clock in the proof. Room for old disks | The proof and the tests are ours to make |

We took the last; the others were judged on these grounds, not built. Seats don't ask and answer. Each repeats its whole
view in every heartbeat, so there are no retries to get wrong. The rule numbers are those of `docs/architecture.md`.

## Proof

**Fault model.** Messages may be lost, late, repeated or reordered, in one direction or both. Any number of seats may
pause, stall, crash or lose power, at any point. A flushed write stays, except when a seat *loses data*: it gets an old
or empty disk, or moves. That happens to one seat at a time: the next may lose data once the last is proven again. An
operator vouches only for a seat that has lost nothing. Nobody lies, and the mark is either current or gone.

1. **One primary in an epoch.** A seat saves an epoch before it votes in it, and a winner has two seats. A seat that may
   have forgotten its vote is unproven. Its vote counts only with both others', and it is proven only at an epoch no
   lower than theirs. Whoever got the forgotten vote is one of them, and saved that epoch first.
2. **An acknowledged write is on two seats, under both marks.** The gate passes a round when a proven replica has
   flushed it, and each side raises its mark first. The round ends in a record of the current epoch.
3. **Every later primary has it.** Two proven seats include one that acknowledged it. Three seats include one that still
   holds it. That seat's position was read after its relay stopped, so it covers all that it acknowledged, and the
   winner's is no lower. In the same epoch, a longer log contains a shorter. A log of a later epoch came from a primary
   that had the write, by induction. A rewinding seat votes with its floor and can't stand, so the bar doesn't drop.
4. **A seat that is proven again holds what it once acknowledged.** Either it won among all three, or it reached a
   position that the latest leader named after the loss, which covers every round that has passed.
5. **Reads are linearizable.** A round begins after the request, and a replica then confirms the epoch. A later primary
   needs the settled vote of that replica or of this primary, so none had been elected when the request arrived.
6. **A move is a loss of data.** The newcomer counts only messages from peers that have saved its incarnation. From then
   on they ignore the old one, which is left with no quorum.
7. **Two empty seats never confirm a deposed primary,** though that is outside the fault model. An epoch that the third
   seat never heard of was saved by both, while they were proven. So a mark of either has it, and so does a peer that has
   not lost data. A seat that has lost data follows only with one of those, or after its vote for a seat that an operator
   chose. A vouch ends the epoch, so a winner allows for the loss. Two old disks with no marks still look like two reboots.

## The simulator

`internal/election/sim_*_test.go` runs real `Machine`s and real `gate.Tally`s inside a model of `internal/node/seat`.
Tasks take time and stop late. Saves are asynchronous. WAL, probes and acks are in flight. A log is a chain of records
that are compared by identity, so the checks trust no epoch or LSN. Clients write and read wherever a node believes that
it may answer.

A run founds a shard, strikes it for 6 s with a random subset of 21 kinds of fault, and heals it. Every eighth then reboots two seats empty, and expects a refusal until a vouch. Bad weather adds lost,
late and repeated heartbeats, slow steps, and crashes right after a disk write. The checks are on promises, not rules:

- no two promotions in an epoch, and none that lacks something a client has seen;
- all answers lie on one chain, and each holds all that was acknowledged before it was asked;
- a replica is as fresh as it claims, and never streams on top of a diverged log;
- when a seat rewinds, both others hold the acknowledged writes that it gives up, unless one has lost its disk;
- after healing there is a primary and two fresh replicas within 8 s and four epochs, and then no election for 1 s.

```sh
go test ./internal/election                                           # 2,000 seeds, the scenarios and the mutations
go test ./internal/election -run TestSimulation -v -seeds=1000000
go test ./internal/election -run TestSimulation -v -seeds=1 -seed=42  # replay, with a trace
```

Seeds 1 to 1,000,000 passed in 156 s, on 12 cores of a busy AMD EPYC machine with `GOGC=800`:

| Events | Faults | Promotions | Rewinds | Copies | Moves | Old or empty disks | Writes | Primary reads | Replica reads |
|---|---|---|---|---|---|---|---|---|---|
| 2.7 billion | 38.7 M | 4.45 M | 150,878 | 3.09 M | 562,808 | 1.34 M | 26.3 M | 25.2 M | 89.3 M |

The slowest recovery after healing took 2.3 simulated seconds. In the scripted scenarios, a new primary serves within 3
ticks of a crash or a handover, 10 of silence, and 17 of the old one going deaf, each after one election.

`TestEveryRuleIsNeeded` rebuilds the simulator with 20 mutations, besides those of [pledges](pledges.md) and [eras](eras.md), through `go test -overlay`, and at least one for each
of rules 1, 2 and 5-11 breaks safety. Those of rules 2, 8 and 11, and one of rule 7's, are in the model, so they show that
the rule is needed, not that the node keeps it. Tests on real processes do that.

## What it found

| Hole | Effect | Mend |
|---|---|---|
| The disk was compared with the mark only at start. Data that went back under a running node left the seat proven | Lost write, in 1 seed of 120 | Rule 10: a position that falls is a loss of data, at any time |
| After that mend, the seat proved itself against a heartbeat from before the loss | Lost write, 2 in 100,000 | Such a loss begins a new run, and both peers must be heard again |
| WAL that went out in a copy raised no mark on the primary, yet the replica could acknowledge it | Lost write, 1 in 100,000 | Rule 10: the primary marks each round before it can pass |
| An empty disk with no charter could win a founding election, fail, and win again | 50 epochs a second, for ever | It can't stand. A failed promotion also benches a seat for 0.5 s |
| A seat that was proven again kept its old, higher mark, and so was "lost" at its next start | Needless refusal | The mark is replaced, not raised |
| An unproven seat had heard of an epoch that its only holder then forgot. It followed no older leader, and told nobody | A replica out for ever, 1 in 200,000 | It saves that epoch, and the leader gives way |
| The mark lacked the peers' incarnations, so an old disk could undo a move (found by reading, shown by a script) | Two quorums | Rule 11: the mark holds all three |
| After two lost disks, `status` advised a vouch, which did nothing on the proven seat (found by a script) | No way out | That vouch overrules the limit of one lost disk, for one election |

## Wrong guesses

- **Backing off every defeated candidate.** It was meant to stop the race through epochs. But two rivals' waits could then come
  out equal, and they split the vote for ever. The best candidate must not wait.
- **That the floor guards safety.** Now that a falling position counts as a loss, removing it costs only progress: the
  shard sees two lost disks and refuses. Rule 9's safety lies in the check on the third seat.
- **That every clause has a mutation that shows.** In 30,000 seeds no breach of safety came from a candidate that wins
  before it settles or stands below its floor, a voter that keeps its relay, a mark with no epoch, or a newcomer that
  doesn't wait for its peers to save the move. Other clauses cover them, or the timing is too rare. They stay, since the
  proof uses them.
- **That a mutant only fails.** One let two incarnations answer each other's heartbeats without end, and took 60 GB. A run
  now has a limit on pending events.

## Limits

- A replica replays WAL a moment before either mark covers it. If it shows a reader a write whose writer has not been
  answered, and a disk goes back to within that moment, the write can be lost. The check allows exactly this.
- Two seats that lose data together are outside the model. If both know it, the shard refuses. If both also lost their
  marks, only [a router](sightings.md) can tell.
- The driver is modelled by hand, and the model must follow when it changes. `gate.Gate` is modelled too; only its ledger
  is real. PostgreSQL's timeline files, partial records and clocks are not modelled.

## Found on real processes

| Fault | Harm | Fix |
|---|---|---|
| A replica's last record was torn at the end of a segment. PostgreSQL asked the new primary only for the next segment, although the new timeline forks in the one before. | The replica flushed and acknowledged WAL that it could not replay, and panicked. No write was lost in the two runs that met it, but one could have been. | The relay moves the start of the stream back. If replay still waits for the torn record, PostgreSQL is restarted. |
| A primary's disk was capped at 20 operations a second. Each barrier took about half a second, so it never counted as stalled. | An 11 s stall | A primary gives way after seconds of slow barriers, unless its replicas are as slow |
| A replica's PostgreSQL was frozen under a live node. | Its reads hung until it thawed | The node asks it something every second, and restarts it after 2 s more |
