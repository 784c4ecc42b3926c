package setting

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/wire"
)

// The router's own settings. PostgreSQL never sees them.
const (
	ReadFrom        = "zoneproof.read_from"
	IdleLockTimeout = "zoneproof.idle_lock_timeout"
	// Token is not part of Values, since a rollback must not shrink it.
	Token = "zoneproof.token"
)

// MaxBytes bounds the names and values of a session's settings together. They
// travel with every transaction.
const MaxBytes = 64 << 10

// useUnchecked is read by a shard that has lost writes, so it travels as an application's setting does.
// On, a session may use tables whose constraints have not been checked since. It is off because they may hold duplicates or orphans.
// Turn it on to mend such rows (journal/bugs/lost-writes-break-a-constraint.md).
const useUnchecked = "zoneproof.use_unchecked"

// IsOwn reports whether a name is in the router's namespace.
func IsOwn(name string) bool { return strings.HasPrefix(name, "zoneproof.") && name != useUnchecked }

// CheckOwn refuses a name in the router's namespace that names no setting.
func CheckOwn(name string) error {
	if name == ReadFrom || name == IdleLockTimeout || name == Token {
		return nil
	}
	return &pgconn.PgError{
		Code:    "42704",
		Message: fmt.Sprintf("unrecognized configuration parameter %q", name),
		Hint:    "The router's settings are " + ReadFrom + ", " + Token + " and " + IdleLockTimeout + ".",
	}
}

func (v *Values) setOwn(name, value string) error {
	switch name {
	case ReadFrom:
		v.Replica = strings.EqualFold(value, "replica")
		if !v.Replica && !strings.EqualFold(value, "primary") {
			return invalid(name, value, "Available values: primary, replica.")
		}
	case IdleLockTimeout:
		var ok bool
		if v.IdleLockTimeout, ok = parseDuration(value); !ok {
			return invalid(name, value, "Give a time such as '500ms' or '10s', or 0 for no limit.")
		}
	}
	return CheckOwn(name)
}

// ShowOwn spells ReadFrom or IdleLockTimeout as SHOW does.
func (v *Values) ShowOwn(name string) string {
	switch {
	case name == IdleLockTimeout:
		return formatDuration(v.IdleLockTimeout)
	case v.Replica:
		return "replica"
	}
	return "primary"
}

func invalid(name, value, hint string) error {
	return &pgconn.PgError{Code: "22023", Message: fmt.Sprintf("invalid value for parameter %q: %q", name, value), Hint: hint}
}

func checkSize(list []wire.Setting) error {
	size := 0
	for _, s := range list {
		size += len(s.Name) + len(s.Value)
	}
	if size <= MaxBytes {
		return nil
	}
	return &pgconn.PgError{
		Code:    "54000",
		Message: fmt.Sprintf("the session's settings are past the limit of %d bytes", MaxBytes),
		Hint:    "RESET some of them, or pass large values as parameters.",
	}
}

// units are those of PostgreSQL's times, largest first.
var units = []struct {
	name string
	size time.Duration
}{{"d", 24 * time.Hour}, {"h", time.Hour}, {"min", time.Minute}, {"s", time.Second}, {"ms", time.Millisecond}, {"", time.Millisecond}}

var durationText = regexp.MustCompile(`^\s*([0-9.]+)\s*([a-z]*)\s*$`)

func parseDuration(text string) (time.Duration, bool) {
	match := durationText.FindStringSubmatch(text)
	if match == nil {
		return 0, false
	}
	count, err := strconv.ParseFloat(match[1], 64)
	for _, unit := range units {
		if unit.name == match[2] && err == nil {
			millis := math.Round(count * float64(unit.size.Milliseconds()))
			return time.Duration(millis) * time.Millisecond, millis <= math.MaxInt32
		}
	}
	return 0, false
}

func formatDuration(d time.Duration) string {
	for _, unit := range units {
		if d != 0 && d%unit.size == 0 {
			return strconv.Itoa(int(d/unit.size)) + unit.name
		}
	}
	return "0"
}
