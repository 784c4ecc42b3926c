package onsale

import (
	"errors"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"
)

// The SQLSTATEs that a sale acts on.
const (
	codeRetry       = "40001"
	codeInDoubt     = "08007"
	codeFull        = "53300"
	codeUnavailable = "57P03"
	codeUniqueKey   = "23505"
	codeNoTable     = "42P01"
)

// Words for the failures that have no SQLSTATE.
const (
	codeBroken      = "broken"      // the connection broke
	codeUnreachable = "unreachable" // no connection could be made
	codeAbandoned   = "abandoned"   // the client left a router that failed its health check
	codeUnanswered  = "unanswered"  // a router that passed its health checks exceeded answerLimit
	codeTimedOut    = "timed out"   // an ordinary client had no answer within answerLimit
	codeShed        = "shed"        // the generator had no room for the request
	codeWrong       = "wrong"       // an answer that the statement cannot have
)

var (
	errAbandoned  = &failure{code: codeAbandoned, message: "the router failed its health check"}
	errUnanswered = &failure{code: codeUnanswered, message: "no answer in time"}
	errTimedOut   = &failure{code: codeTimedOut, message: "no answer in time"}
	errNoRouter   = &failure{code: codeUnreachable, message: "every router is down"}
	errShed       = &failure{code: codeShed, message: "too many requests were waiting in the generator"}
)

// failure is the error of every operation on a connection.
type failure struct{ code, message string }

func (f *failure) Error() string { return f.message + " (" + f.code + ")" }

func asFailure(err error) *failure {
	if f, ok := errors.AsType[*failure](err); ok {
		return f
	}
	return errAbandoned // only the end of a context makes a pool fail otherwise
}

// refusal converts the error of a connection attempt.
func refusal(err error) error {
	if pg, ok := errors.AsType[*pgconn.PgError](err); ok {
		return &failure{code: pg.Code, message: pg.Message}
	}
	return &failure{code: codeUnreachable, message: err.Error()}
}

// transient reports whether a correct database may fail an attempt with this code. Stock
// PostgreSQL makes no promise to hide a shutdown.
func transient(code string, zoneproof bool) bool {
	switch code {
	case codeRetry, codeInDoubt, codeFull, codeUnavailable, codeBroken, codeUnreachable, codeAbandoned, codeTimedOut, codeShed:
		return true
	}
	return !zoneproof && (strings.HasPrefix(code, "57P") || strings.HasPrefix(code, "08"))
}

// blamesRouter reports whether the next attempt should go to another router.
func blamesRouter(code string) bool {
	return code != "" && code != codeRetry && code != codeInDoubt
}
