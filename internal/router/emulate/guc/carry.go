package guc

import (
	"slices"
	"strconv"
	"strings"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// Lasting names the settings that a session has between transactions. It is comparable.
type Lasting struct {
	values      *setting.Values
	customs     int
	provisional bool
}

// Provisional is as in a [Session].
func (l Lasting) Provisional() bool { return l.provisional }

// Lasting returns those that would follow the transaction's commit, or else its rollback.
func (st *Session) Lasting(committed bool) Lasting {
	if committed {
		return Lasting{st.session, len(st.customs), st.provisional}
	}
	return Lasting{st.committed, len(st.customs), st.provisional}
}

// Changes reports whether those two differ.
func (st *Session) Changes() bool { return st.session != st.committed }

// Unreported reports whether the client would be told of a change, if the transaction rolled back.
func (st *Session) Unreported() bool {
	return st.reported.settings != st.committed || st.token.Unreported()
}

// ReportedToken is the last that the client was told.
func (st *Session) ReportedToken() string { return st.reported.token }

// Notes stand among the custom names, where release 0.4.0 skips them.
const (
	// A version follows these, for the session's role and for the one that RESET returns to.
	roleNote, startupRoleNote = "role ", "startup role "
	provisionalNote           = "provisional"
)

// Encode lists notes and the custom names, an empty string, and then names and values. Each string ends in a zero byte.
func (l Lasting) Encode(of *Session) (encoded []byte) {
	texts := slices.Concat(noteRole(roleNote, l.values), noteRole(startupRoleNote, of.startup), of.customs)
	if l.provisional {
		texts = append(texts, provisionalNote)
	}
	texts = append(texts, "")
	for _, own := range []string{setting.ReadFrom, setting.IdleLockTimeout} {
		texts = append(texts, own, l.values.ShowOwn(own))
	}
	for _, text := range texts {
		encoded = appendText(encoded, text)
	}
	return appendSettings(encoded, l.values.List)
}

func noteRole(note string, values *setting.Values) []string {
	if !values.Has(setting.Role) {
		return nil
	}
	return []string{note + strconv.FormatUint(values.RoleSince, 10)}
}

// readRoleNote returns a version that this router knows, since a later one would excuse the role from its checks.
func (st *Session) readRoleNote(text string) (uint64, error) {
	since, err := strconv.ParseUint(text, 10, 64)
	if _, known, _ := st.client.Identity(); err == nil && since > known {
		err = st.backends.ConfirmRoles()
	}
	_, known, _ := st.client.Identity()
	return min(since, known), err
}

// redated gives the role of some settings another version, unless that is zero.
func redated(values *setting.Values, since uint64) *setting.Values {
	if since == 0 {
		return values
	}
	next := *values
	next.RoleSince = since
	return &next
}

func appendText(encoded []byte, text string) []byte { return append(append(encoded, text...), 0) }

func appendSettings(encoded []byte, list []wire.Setting) []byte {
	for _, given := range list {
		encoded = appendText(appendText(encoded, given.Name), given.Value)
	}
	return encoded
}

func readSetting(f *pgmsg.Fields) wire.Setting {
	return wire.Setting{Name: strings.ToLower(string(f.Text())), Value: string(f.Text())}
}

// Adopt gives a session that has just started the settings that it had on another router. Each is checked as a client's is.
func (st *Session) Adopt(encoded []byte) error {
	f := pgmsg.Fields{Rest: encoded}
	var since, startupSince uint64
	for name := string(f.Text()); name != ""; name = string(f.Text()) {
		var err error
		if text, is := strings.CutPrefix(name, roleNote); is {
			since, err = st.readRoleNote(text)
		} else if text, is := strings.CutPrefix(name, startupRoleNote); is {
			startupSince, err = st.readRoleNote(text)
		} else if name == provisionalNote {
			st.provisional = true
		} else {
			err = st.define(name)
		}
		if err != nil {
			return err
		}
	}
	st.session = setting.Defaults
	for st.End(true); len(f.Rest) > 0; {
		given := readSetting(&f)
		if err := st.startGiven(given, Checks{Ask: !st.provisional && !slices.Contains(st.startup.List, given), Moved: true}); err != nil {
			return err
		}
	}
	st.startup, st.session = redated(st.startup, startupSince), redated(st.session, since)
	st.End(true)
	return f.End()
}
