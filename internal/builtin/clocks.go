package builtin

// RunningClocks are the functions whose value holds the time of the call, and so goes on within a statement.
var RunningClocks = []string{"clock_timestamp", "timeofday", "uuidv7"}
