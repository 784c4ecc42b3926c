# The text `now`, cast to a time, reads its shard's clock (partly open)

**Cause.** PostgreSQL's input function reads the clock. The router looked only for the word itself, in literals and parameters.

**Fixed** for a statement's own casts, and for `ALTER TABLE ... USING`. The router learns which operands are text by having a shard describe the statement with a collation on each, and remembers that for its shape. Where the
shard's time is not the transaction's, those operands pass through the domain `zoneproof.timeless`, which refuses the four words. Literals that spell a word with escapes, or in pieces, are decoded.
Where no collation fits, as on an array of mixed types, the router can't ask, and refuses the cast. [The first version refused more](bug-guards-refuse-ordinary-casts.md).

**Cost.** The first use of a shape takes a trial for each cast that is not of text, and one more.

**Open** for a cast in a function, a view or a policy, an assignment in PL/pgSQL, and `jsonb_to_record` and its like. No router can rewrite those. It also knows a time type only by its usual name, so it misses a cast to
a domain or to `_timestamptz`, and the form `(word).timestamptz`.

| Option | Why not |
|---|---|
| Refuse all code that casts to a time on a second shard | `created_at::date` in a view is common, and the word almost never is |
| Define the casts anew on each shard | Every such cast would pay, and dumps would carry them. Assignments and `jsonb_to_record` use no cast |
| Make the words abbreviations of time zones, which PostgreSQL looks up first | That takes a file inside PostgreSQL's own installation |

**Tests.** `TestWhatCodeMayDoAndSee/casts_of_text`, and `/a_word_in_code` and `/a_word_as_a_domain`, which are expected to fail.
