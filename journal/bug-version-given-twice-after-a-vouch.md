# Open: DDL just after a vouch can take the version of DDL that the vouch lost

**How it shows.** A vouch loses DDL on every shard. Other DDL commits before any router has had [the lost versions skipped](bug-routers-remember-what-a-vouch-lost.md): within a second, or while every router that knew them is down.
A router then holds the lost catalog under a version that the shards accept. It could, for one, look rows up in a global index that no longer exists, and find none. This was found by reading, and staged with simulated nodes.

**What is done.** That used to last until the next DDL. A router now reads the catalog again whenever it finds a new primary of shard 0, also as it starts, and takes the one that it reads if it differs.

**What is left.** Requests that are planned before that reading ends still use the lost catalog. To be safe, run no DDL after a vouch until every router has been up for a few seconds.

| Considered | Why it was not built |
|---|---|
| Hold requests until the catalog has been read | Every failover of shard 0 would stall all shards, and requests that it had buffered are planned already |
| Skip versions at every vouch | Most lose nothing. It would end open transactions on all shards, and stop a cluster in which an earlier release leads a shard |
| Name the catalog's digest in each request | The real cure, but it changes what every request carries and every shard checks |

**Cost.** Each router reads the catalog once more for each failover of shard 0.

**Tests.** `TestACatalogWhoseVersionWasGivenAgainIsReplaced`, in `router/fleet`. `TestNoRequestIsRoutedByACatalogWhoseVersionWasGivenAgain` is expected to fail.
