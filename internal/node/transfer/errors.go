package transfer

import (
	"errors"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/wire"
)

var (
	errLate       = errors.New("a step took longer than max_hold: if that goes on, cancel the move and allow more")
	errYielded    = errors.New("a change of the schema, or maintenance, wants its tables")
	errNoPart     = errors.New("the step was given up")
	errLongWriter = errors.New("a transaction that may have written the next rows is staying open")
	errNoJoin     = errors.New("the join was given up")
	errLateJoin   = errors.New("the join kept writers waiting for longer than max_hold: if that goes on, allow more")
	errJoining    = errors.New("it is in another join")
	errBusy       = errors.New("it is in another step")
)

// lastingError is one that another try would meet too.
type lastingError string

func (e lastingError) Error() string { return string(e) }

// passingClasses are those of SQLSTATE that say nothing against a row or a table.
var passingClasses = []string{"08", "25", "40", "53", "55", "57", "58"}

// Lasts says that another try would meet an error too.
func Lasts(err error) bool { return failure(err).Lasting }

// failure words an error for the operator.
func failure(err error) *wire.Moved {
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		text := strings.TrimSuffix(refusal.Message+". "+refusal.Detail, ". ")
		return &wire.Moved{Failure: text, Lasting: !slices.Contains(passingClasses, refusal.Code[:2])}
	}
	_, lasting := errors.AsType[lastingError](err)
	return &wire.Moved{Failure: err.Error(), Lasting: lasting, Late: errors.Is(err, errLate)}
}
