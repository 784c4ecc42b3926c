package serve

import "runtime/debug"

var panicError = newError(internalError, "the shard's node met a bug of its own in this request", "Its log has the details. Please report them.")

// survive is deferred while a job runs. A job changes only its own stream, so its panic ends no
// more than that transaction. Ending the node would send the client's retry to the next primary.
func (j *job) survive() {
	cause := recover()
	if cause == nil {
		return
	}
	j.server.config.Log.Error("a request panicked; please report this", "role", j.open.Role, "cause", cause, "stack", string(debug.Stack()))
	j.fail(panicError)
	j.retire = true
	j.stopRunning()
	j.returnBackend()
}
