package wire

// SkipVersions gives a primary's catalog a higher version, and changes nothing in it. It
// does so only if the version is From, and no DDL is open or prepared.
type SkipVersions struct{ From, To uint64 }

// SkipStride divides each skip, so that a version's remainder counts the DDL that its shard has.
const SkipStride = 1_000_000_000
