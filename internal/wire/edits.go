package wire

// TakesEdits marks the router's own query for what the transaction has done to reference
// tables. PostgreSQL commits no such write until that has run (rule 22). It is the last
// of the flags, which release 0.1.0 never gets.
const TakesEdits StepFlags = 1 << 15
