# LISTEN and NOTIFY

Job queues wake their workers with `NOTIFY`, and so none could start. A trigger's `pg_notify` also failed any commit across shards, since
PostgreSQL can't prepare a transaction that has notified. Its queue is in no WAL either, so a failover would lose what was on its way.

## Options

| Option | Why not |
|---|---|
| Each node listens to its own PostgreSQL | It can't be prepared, has no position to resume from, and tells of commits before the gate does. `unreleased-work.patch` closed every listener at any failover |
| A logical message | It works in a read-only transaction. But pgoutput sends all messages or none, so each checkout's tag would be decoded too |
| A line of the change stream | Release 0.3.1 writes none, so seats would disagree on positions. After a rollback it would show the lines to consumers. Lines also wait for two seats to sync, every 40 ms |
| A second log | It needs its own copying, recovery and retention |
| **A row, and a block of its own in the change log** | Chosen |

A reader returns only blocks that advance its position. A block of notifications repeats the tip, so every release skips it, and no consumer
pays for a filter. Its last line has a position, because 0.3.1 names its next segment by that.

## Proof

**Only committed ones.** The decoder sends a transaction only once it is durable (rule 15). It then waits until a snapshot shows it, so the
listener finds its rows. Rule 19 makes the listener wait for the rest of a commit across shards.

**Order, and once.** A notification's position is its commit's, and then its count in the transaction. Every seat gives the same. Nodes
and routers pass on only what follows the last position, so one that was logged twice comes once.

**No gap in a log.** A notification is logged before the first tip that passes its transaction, and after every tip before that. A peer that
copies from a tip gets all from the start of that tip's transaction. Each log knows a position after which it has them all. That is raised
before it takes a block from a seat of 0.3.1, or from a peer that lacks some, or passes a transaction that can't be decoded. It is on disk
before any block that passes a gap, in a file that earlier releases delete. With no such file it starts at the tip. A seat refuses a listener that is before it, and the router tries the others.

**No gap in a session.** Before `LISTEN` commits, each primary gives its durable position once queries see all that has notified before that, and
the router starts to keep what follows. An added shard is read from its join. A bookmark has each channel's start while that is ahead of the session. Positions move only with the output that has the notifications, in one bookmark. The channels are kept under
the empty key, which a router of 0.3.1 takes for a malformed bookmark. So it refuses the session, and doesn't leave it deaf.

A vouch may give positions again, so it closes the listeners of that shard.

**Limits.** A notification passes no reply hold (rule 20), like a line of the stream. A door's word for a position is believed, so a client
that plays a door can read up to ten minutes back. PostgreSQL shows notifications to every role too.

## Cost

With no listener a node does nothing new, but to log what is notified. With one, the decoder reads every 4 ms and not every 200. Listeners
don't make the log sync sooner, as consumers do.

## `NOTIFY` in code

The statement can't be wrapped as the function is. Left alone it would be lost in silence. So PL/pgSQL is stored with a call in its place, as
it is for `now()`, and routers and the watch of dynamic SQL refuse any other.

### What 0.3.1 stored

Its manual lists `NOTIFY` and `pg_notify` as refused. In code it ran both all the same, even in a read-only transaction. They reached nobody,
and failed any commit across shards. So a stored trigger may have one, and its writes are now refused. The changelog has a query that finds them.

| Option | Why not |
|---|---|
| Rewrite stored bodies in the migration | It needs a second lexer, in SQL. It misses `DO`, dynamic SQL, and what a router of 0.3.1 stores afterwards |
| Run such code while nobody listens | The first `LISTEN` would then break writes, long after the upgrade |
| **Refuse it, and list it before the upgrade** | Chosen. No manual allowed it, and `pg_notify` works on both releases |

A router of 0.3.1 still runs such code, and a test showed its write commit unheard. A node can't see PostgreSQL's own notifications. So each
seat's status says whether such a router is linked, and other routers then refuse `LISTEN` and close their listeners. That status is not in
the WAL. A router that hears none of those seats for all of the old router's stay would miss it.
