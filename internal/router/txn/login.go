package txn

import (
	"reflect"
	"time"

	"github.com/jackc/pgx/v5/pgconn"

	"zoneproof/internal/router/emulate/guc"
	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// A client may connect while no shard can be asked, if only to see the status. Its login is then provisional: it was judged by
// a catalog that may be old, and nobody has checked its settings. Both are done again before a shard runs anything for it.

// Login is how a session begins.
type Login struct {
	// Settings are those of the startup message.
	Settings []wire.Setting
	// An AdminOnly session gets no stored settings, and one that is TakenOver has brought those of its first login.
	AdminOnly, TakenOver bool
	// Unconfirmed says that no primary has confirmed the catalog that admitted it.
	Unconfirmed bool
}

var errLoginOutdated = &pgconn.PgError{
	Severity: "FATAL", Code: "28000", Hint: "Connect again.",
	Message: "this session logged in while no primary could be asked, and its role has another password or limit now",
}

// Start applies a login's settings.
func (co *Coordinator) Start(login Login) error {
	var stored []wire.Setting
	if !login.AdminOnly && !login.TakenOver {
		stored = co.storedSettings()
	}
	for _, given := range login.Settings {
		if given.Name == "application_name" {
			co.application = given.Value
		}
	}
	ask := !login.AdminOnly && !login.Unconfirmed && co.fleet.Shard(co.AvailableShard(0)).Admitting
	provisional := login.Unconfirmed || !ask && !login.AdminOnly && !login.TakenOver
	defer co.joinPool()
	return co.Config.Start(login.Settings, stored, guc.Checks{Ask: ask, Moved: login.TakenOver, Provisional: provisional, AdminOnly: login.AdminOnly})
}

// storedSettings lists those of the role and of the database, in the order in which they prevail.
func (s *State) storedSettings() (stored []wire.Setting) {
	known := s.View.Catalog()
	for _, given := range known.Settings {
		if given.Role == "" || given.Role == known.NameOf(s.role) {
			stored = append(stored, wire.Setting{Name: given.Name, Value: given.Value})
		}
	}
	return stored
}

// ConfirmLogin ends a provisional one. It returns a StaleCatalog then, since the running command was planned under other settings.
func (co *Coordinator) ConfirmLogin() error {
	// A request waits for a primary as the statement would have, and so not at all in a long outage.
	if _, err := co.querySteps(co.newPart(co.AvailableShard(0), setting.Defaults), wire.QuietStep("SHOW role")); err != nil {
		return err
	}
	if err := co.confirmCatalog(); err != nil {
		return err
	}
	if err := co.reviewLogin(); err != nil {
		return err
	}
	return &StaleCatalog{Command: co.command}
}

// reviewLogin judges a provisional login by the catalog that the router has now, and for good if that is confirmed.
func (co *Coordinator) reviewLogin() error {
	if !co.Config.Provisional() {
		return nil
	}
	known := co.View.Catalog()
	if now := known.Current(co.role); !known.Lasts(co.role) || now.Expired(time.Now()) || !reflect.DeepEqual(now.Connections, co.role.Connections) {
		co.Out.Terminate(errLoginOutdated)
		return errLoginOutdated
	}
	if !co.confirmed {
		return nil
	}
	err := co.Config.StartAgain(co.storedSettings())
	if err != nil && guc.RefusesValue(pgmsg.AsPgError(err).Code) {
		fatal := *pgmsg.AsPgError(err)
		fatal.Severity = "FATAL"
		co.Out.Terminate(&fatal)
	}
	return err
}
