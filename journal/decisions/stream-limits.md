# Where the change stream falls short of "every write, in commit order"

These were weighed and kept. In each a consumer is told, or loses nothing.

| Limit | Why no fix is possible |
|---|---|
| Changes go after 24 hours or 8 GiB | A disk is finite. To keep them for a consumer that may never return would stop writes. Both limits are flags, and a late consumer gets 72000 |
| A stream stops if every seat that could decode it has lost its slot | PostgreSQL cannot decode old WAL without the catalog rows of its time. Stopping writes too would bring nothing back. Consumers get an error, and never a gap |
| A row with no text gives way to a `schema` line | PostgreSQL itself cannot print it. Such rows are refused when written, so only earlier releases' or reshaped ones remain |
| DDL that rewrites rows has no line for each | PostgreSQL logs none that can be decoded. The contract has `rows_changed` for this |
| The order is the WAL's, and the primary may show two commits in the other | That needs both to be committing at once, so neither saw the other or had been answered. Either order is then a commit order, and only the WAL's is the same on every seat |
| Under a deferrable key, lines move within their transaction | Two rows share a key meanwhile, which no keyed copy can hold. Commits keep their order |
| `timestamptz` is in UTC | `to_jsonb` follows the session's time zone, and a line must be the same for all. It is what a session in UTC gets |
| Users' casts to `json` are not applied | They would run with privilege (rule 18), and might give each seat another line |
| A `json` value keeps its text | Any parser that keeps the last of two equal keys reads the same value. `to_jsonb` fails on some `json`, such as `\u0000`, which would stop the stream. And released lines must stay the same, byte for byte |
| In a primary key, a value that JSON blurs comes as text | Or [two rows would have one key](../bugs/two-rows-share-a-key.md) |

A restore to any moment needs a backup of the WAL, which is a feature and not part of this release.

## Weighed again

- **Expiry.** The contract has a consumer start at "the oldest change retained", and makes an expired position an error. To keep all for a stalled consumer would break F12. It stays.
- **`rows_changed`.** The contract has it for DDL. For a rewrite, PostgreSQL's output plugin is given no rows. To read them from the table instead would not give the same lines on every seat, or at a later time (F3).
  `shard_table` only puts rows on other shards, so no write lacks a line there.
- **Another shard's position** is accepted only where both shards have a line at it. To tell those apart, a line's position would have to name its shard. But a seat of an earlier release may decode the same
  commit during an upgrade or after a rollback, and must give the same bytes. `zoneproof changes --state` keeps positions by shard, and so can't mix them up.
