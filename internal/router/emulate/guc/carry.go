package guc

import (
	"slices"
	"strings"

	"zoneproof/internal/router/pgmsg"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// Lasting names the settings that a session has between transactions. It is comparable.
type Lasting struct {
	values  *setting.Values
	customs int
}

// Lasting returns those that would follow the transaction's commit, or else its rollback.
func (st *Session) Lasting(committed bool) Lasting {
	if committed {
		return Lasting{st.session, len(st.customs)}
	}
	return Lasting{st.committed, len(st.customs)}
}

// Changes reports whether those two differ.
func (st *Session) Changes() bool { return st.session != st.committed }

// Unreported reports whether the client would be told of a change, if the transaction rolled back.
func (st *Session) Unreported() bool {
	return st.reported.settings != st.committed || st.token.Unreported()
}

// ReportedToken is the last that the client was told.
func (st *Session) ReportedToken() string { return st.reported.token }

// Encode lists the custom names, an empty string, and then names and values. Each string ends in a zero byte.
func (l Lasting) Encode(of *Session) (encoded []byte) {
	texts := append(slices.Clone(of.customs), "")
	for _, own := range []string{setting.ReadFrom, setting.IdleLockTimeout} {
		texts = append(texts, own, l.values.ShowOwn(own))
	}
	for _, text := range texts {
		encoded = appendText(encoded, text)
	}
	return appendSettings(encoded, l.values.List)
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
	for name := f.Text(); len(name) > 0; name = f.Text() {
		if err := st.define(string(name)); err != nil {
			return err
		}
	}
	st.session = setting.Defaults
	for st.End(true); len(f.Rest) > 0; {
		given := readSetting(&f)
		if err := st.startGiven(given, !slices.Contains(st.startup.List, given)); err != nil {
			return err
		}
	}
	return f.End()
}
