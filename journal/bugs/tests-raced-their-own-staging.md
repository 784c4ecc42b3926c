# Tests raced their own staging

**How it showed.** Each failed now and then on a busy machine, or the developer found it by reading. The system was right each time.

| Test | Cause | Fix |
|---|---|---|
| `TestWipedSeatJoinsUnderWritesThatOutrunTheKeptWAL` | It had half a second to pause the new copy. Later, that copy has caught up and released its hold, and rightly copies again. Staged, that failed 4 runs of 4. | The copy replays no commit until after the pause. The test still fails without the hold. |
| `TestACommitBehindARowWithNoRoomIsNotCalledAborted` | PostgreSQL had 2 s to write its row and commit, before the node ended it. A slow socket gave a doubted commit that had not happened. | The node sees the row only after the commit. The test still fails if the node calls that aborted. |
| `TestEpochsWithNoRecordLeaveFewFiles`, and other long tests of `postgres` | A standby syncs a thousand history files within a wait of 30 s, and a whole test had 150 s. Neither is a claim of speed. | That standby waits four times as long, and a whole test has 4 minutes. |
| The tests of `host` | They took the image's name from all that `image push` printed, which after 5 s includes its progress. | They read only its standard output, and allow for progress from `host stop`. |
| `TestFrontDoor` | A stall of 60 ms on top of the equal delay is silence, for which a router is rightly unready. And a sleep stood for a statement's start. | That answer alone gets the step another try, up to five. The cancel waits for its statement. |
| Any cluster | Its routers found their ports taken after the check that they were free, probably by a cluster that had drawn the same addresses. | Each test claims its block of addresses. |
| `TestAPausedStatement`, and the pause before triggers | A lock's holder could be rolled back as idle, and a backend says that it has paused just before it waits. Neither was seen. | The holder has no idle limit, and the test waits for the lock. |
| `TestABusyShardsFailoverUsesWhatItsReplicasMadeReady` | A cut holds data, and healing it gave the lagging seat all of the dead primary's WAL. That seat once won the election, and so crossed no fork. | That link stays cut until the seat has crossed, and the other seat must lead. |

The first two failures left no logs, so their causes are those that gave such a failure when staged.

**Wrong guesses.** That a failover caused the second copy. A sleep of 3 s before the pause did not show the true cause, since a starved copy took longer to catch up.
That the node took the test's router for silent while it decoded a row of 64 MiB: decoding copies no such row.

## What a second reader found

- **`postgres`: weaker at first.** Every wait had 2 minutes and every test 10, so a hang that only a timer of a minute or a timed checkpoint ends would have passed. Waits have 30 s again, except that one standby's.
- **`TestFrontDoor`: weaker.** A router that only sometimes takes a delay for silence passes one of five tries. `TestADelayOnEveryLinkIsNeverTakenForSilence` now checks that on a simulated clock, with no second try. It fails if a router fades one check sooner.
- **The rest: as strict.** They change the order of the staging, and no assertion about the system. So does the comparison of migrated SQL, which drops only the OID in the name of a foreign key's trigger.
