package guc

import (
	"strings"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/wire"
)

// applyStored follows the settings of the startup message, which prevail, as earlier stored ones do over later.
// Like PostgreSQL, it only warns of a value that has become invalid, so that the client can still log in and mend it.
func (st *Session) applyStored(stored []wire.Setting, how Checks) error {
	for _, given := range stored {
		if st.session.Has(given.Name) {
			continue
		}
		if err := st.startGiven(given, how); err == nil {
			st.stored = append(st.stored, given)
		} else if e := pgmsg.AsPgError(err); RefusesValue(e.Code) {
			st.client.Output().Warn(e)
		} else {
			return err
		}
	}
	return nil
}

// RefusesValue tells the errors of a bad setting from those of a shard that could not answer.
func RefusesValue(code string) bool {
	return strings.HasPrefix(code, "22") || strings.HasPrefix(code, "42") || code == "54000"
}

func (st *Session) startGiven(given wire.Setting, how Checks) error {
	if err := plan.CheckSetting(given.Name, given.Value); err != nil {
		return err
	}
	return st.startSetting(given.Name, given.Value, how)
}

// EncodeStored lists the stored settings that the session got at its login.
func (st *Session) EncodeStored() []byte { return appendSettings(nil, st.stored) }

// AdoptStored makes those what RESET returns to, in a session that comes from another router. Its present settings stay.
func (st *Session) AdoptStored(encoded []byte) error {
	present, since := st.committed, st.startup.RoleSince
	st.session = st.startup
	st.End(true)
	var stored []wire.Setting
	f := pgmsg.Fields{Rest: encoded}
	for len(f.Rest) > 0 {
		stored = append(stored, readSetting(&f))
	}
	if err := f.End(); err != nil {
		return err
	}
	if err := st.applyStored(stored, Checks{Ask: true, Moved: true}); err != nil {
		return err
	}
	st.startup, st.session = redated(st.committed, since), present
	st.End(true)
	return nil
}
