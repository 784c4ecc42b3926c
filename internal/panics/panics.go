// Package panics keeps a bug that one request sets off from ending its process. The request
// would be sent again, and end the next process too.
package panics

import (
	"errors"
	"log/slog"
	"runtime/debug"
)

// ErrCaught stands for a panic, which is in the log.
var ErrCaught = errors.New("a process met a bug of its own; please report what its log says")

// Catch returns the error of some work, or ErrCaught.
func Catch(work func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			slog.Error("a request panicked; please report this", "cause", cause, "stack", string(debug.Stack()))
			err = ErrCaught
		}
	}()
	return work()
}

// Caught is Catch for work that has no error.
func Caught(work func()) bool {
	return Catch(func() error {
		work()
		return nil
	}) != nil
}

// Guard is Catch for work that another goroutine will do.
func Guard(work func() error) func() error {
	return func() error { return Catch(work) }
}
