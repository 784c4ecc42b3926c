# The election's safety and its preferences are apart

**The problem.** `election.Machine` had grown from 85 methods to 164 in two releases. About a third of them chose the best leader: by fitness, load,
home and clock. They shared a type with the epoch, the vote and the task, so only care kept a change of policy from breaking rules 5 to 11.
Pledges were spread over the machine and its record of each peer in the same way.

## What was done

| Type | Methods | What it may change |
|---|---|---|
| `election.Machine` | 108 | The epoch, the vote and the task |
| `preference.Advisor` | 49 | Only its own opinion |
| `election.pledges` | 20 | Of the saved state, only the pledge |

The `Advisor` takes a seat's readings, and answers three questions. `Compare` ranks two candidates, `Successor` names the seat to which a slow or
sick leader should yield, and `Move` the one to which a sound leader should go. It sees the election through a `View` with three methods, which
return copies and show no epoch or vote. The linter lets its package import only a short list, without `election` or anything of the node.

The machine heeds it in two ways: in how long a seat waits before it stands, and in which seat gives or takes WAL before an election.
`quorum` then judges the votes as ever. So bad advice can delay an election or choose a poor leader, but can't lose a write.

A new policy, such as one verdict for a whole zone, belongs in that package. What it measures goes in `Readings`, and what peers must know in `Fitness`.

## Options

Only the last was built.

- **The machine hands over a snapshot after each input.** Some inputs change a peer and return early, so a snapshot could be stale. A `View` can't be.
- **The machine itself is the `View`.** A type assertion would then reach its other methods. A private wrapper prevents that.
- **A `View`, behind a wrapper.** It copies a peer's `Fitness` at each look, which the simulation's CPU time below includes.

We first counted `hints.go` among the preferences, for its name. It answers the driver's questions about peers and logs, and one of its methods
starts a task, so it stayed.

## The same seeds give the same elections

A build overlay made each simulated node add to its world's checksum:

- every message, in its CBOR form, and every change of its `Output`, each with the simulated time;
- at every 16th message, what it would tell an operator: `Why`, `Delays`, `MayReboot`, `AwaitsVouch` and its verdicts of slowness.

The digest is the sum of those checksums after each record. The runs were all the package's tests but the mutations, with 4,000 seeds for `TestSimulation`.

| Code | Records | Digest | CPU, on a busy machine |
|---|---|---|---|
| Before | 24,668,298 | `c4104c3cbf9c5e46` | 296 s |
| With the `Advisor` | 24,668,298 | `c4104c3cbf9c5e46` | 313 s |
| With `pledges` too | 24,668,298 | `c4104c3cbf9c5e46` | 303 s |

So the heartbeats' bytes are unchanged too. The digest is not a test, since any deliberate change of behaviour alters it.
