package wire

// Crashed is the Reason of a reply whose own backend died with no word, as the first to die in a crash does: PostgreSQL
// warns the others. Earlier releases don't tell the two apart.
const Crashed = "the statement's PostgreSQL process crashed"
