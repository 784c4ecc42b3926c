package session

import (
	"slices"
	"strings"

	lru "github.com/hashicorp/golang-lru/v2"

	"zoneproof/internal/router/plan"
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

const (
	maxSpellings     = 1 << 12
	maxSpellingBytes = 1 << 10
)

// settingState holds the session's settings as of several moments.
type settingState struct {
	// startup is what RESET returns to.
	startup *setting.Values
	// committed is how the transaction began, and session how it would end if
	// it committed now. Current includes SET LOCAL.
	committed, session, current *setting.Values
	// customs are the custom settings that it has ever set.
	customs []string
}

func (st *settingState) end(committed bool) {
	if committed {
		st.committed = st.session
	}
	st.session, st.current = st.committed, st.committed
}

// spellingKey names a question that PostgreSQL has answered: whether a role may
// give a setting a value, and how it is spelled then.
type spellingKey struct {
	version           uint64
	role, name, value string
	// dateStyle matters since a value may give only half of it.
	dateStyle string
}

type spellingCache = lru.Cache[spellingKey, string]

// startSettings applies the settings of the startup message.
func (s *session) startSettings() error {
	s.settings.committed = setting.Defaults
	s.settings.end(false)
	// A client may connect while no shard can be asked, if only to see the status.
	canAsk := !s.client.AdminOnly && s.fleet.Shard(s.availableShard(0)).Admitting
	if canAsk {
		s.learnDefaults()
	}
	for _, given := range s.client.Settings {
		if err := plan.CheckSetting(given.Name, given.Value); err != nil {
			return err
		}
		if err := s.startSetting(given.Name, given.Value, canAsk); err != nil {
			return err
		}
	}
	s.settings.startup = s.settings.committed
	return nil
}

func (s *session) startSetting(name, value string, canAsk bool) (err error) {
	if name == setting.Token {
		return s.mergeToken(value)
	}
	if canAsk {
		if value, err = s.spell(name, value); err != nil {
			return err
		}
	}
	if err := s.define(name); err != nil {
		return err
	}
	s.settings.session, err = s.settings.session.With(name, value)
	s.settings.end(err == nil)
	return err
}

func (s *session) set(name, value string, local bool) error {
	if name == setting.Token {
		return s.mergeToken(value)
	}
	value, err := s.spell(name, value)
	if err != nil {
		return err
	}
	changed, err := s.settings.current.With(name, value)
	if err != nil {
		return err
	}
	return s.adopt(name, changed, local)
}

// readBack makes the session's own what the last statement has done to settings on one shard.
func (s *session) readBack(shard int, changes []plan.SettingChange) error {
	if len(changes) == 0 {
		return nil
	}
	step, known := s.batch.steps[len(s.batch.steps)-1], len(s.settings.customs)
	for _, change := range changes {
		if err := s.flush(wire.Stay); err != nil {
			return err
		}
		output, err := s.query(s.tx.part(shard), setting.CurrentSQL(change.Name))
		if err != nil {
			return err
		}
		value := output.first()
		if value == nil || slices.Contains(s.settings.current.List, wire.Setting{Name: change.Name, Value: string(value)}) {
			continue
		}
		if err := plan.CheckSetting(change.Name, string(value)); err != nil {
			return err
		}
		if err := s.set(change.Name, string(value), change.Local); err != nil {
			return err
		}
	}
	// If no branch that sets a new name was taken, the backend can serve other sessions after all.
	if step.Flags&wire.Defines != 0 && step.MaxRows == 0 && len(s.settings.customs) == known {
		spare, p := quietStep("SHOW server_encoding"), s.tx.part(shard)
		spare.Flags |= wire.DefinedNothing
		p.owed = append(p.owed, spare)
	}
	return nil
}

func (s *session) reset(name string, local bool) error {
	switch {
	case name == setting.Token:
		s.token.reset()
		return nil
	case setting.IsOwn(name):
		if err := setting.CheckOwn(name); err != nil {
			return err
		}
	case !placeholder(name) && s.settings.current.Get(name, "") == "":
		// PostgreSQL must know the name, or the parts would fail on it later.
		if err := s.checkReset(name); err != nil {
			return err
		}
	}
	return s.adopt(name, s.settings.current.Like(name, s.settings.startup), local)
}

func (s *session) checkReset(name string) error {
	p, err := s.informant(cursorPlan)
	if err == nil {
		_, err = s.query(p, setting.Defaults.LocalSQL(name))
	}
	return err
}

func (s *session) resetAll() error {
	st := &s.settings
	for _, given := range slices.Concat(st.current.List, st.session.List, st.startup.List) {
		if err := s.adopt(given.Name, st.current.Like(given.Name, st.startup), false); err != nil {
			return err
		}
	}
	st.session, st.current = st.startup, st.startup
	s.token.reset()
	return nil
}

// adopt makes one setting's change current, on the transaction's parts too. They
// get it as SET LOCAL, since later transactions start from the router's copy.
func (s *session) adopt(name string, changed *setting.Values, local bool) error {
	if err := s.define(name); err != nil {
		return err
	}
	st := &s.settings
	switch {
	case local:
	case st.session == st.current:
		st.session = changed
	default:
		st.session = st.session.Like(name, changed)
	}
	if st.current = changed; setting.IsOwn(name) {
		return nil
	}
	return s.broadcast(changed.LocalSQL(name))
}

func (s *session) setCharacteristics(modes plan.Modes) error {
	for _, mode := range []wire.Setting{
		{Name: setting.DefaultIsolation, Value: modes.Isolation},
		{Name: setting.DefaultReadOnly, Value: modes.ReadOnly},
		{Name: setting.DefaultDeferrable, Value: modes.Deferrable},
	} {
		if mode.Value == "" {
			continue
		}
		if err := s.set(mode.Name, mode.Value, false); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) show(name string) string {
	switch {
	case name == setting.Token:
		return s.tokens.Encode(&s.token.Token)
	case setting.IsOwn(name):
		return s.settings.current.ShowOwn(name)
	}
	return s.settings.current.Get(name, "")
}

// spell has PostgreSQL check a value, and returns it as SHOW would.
func (s *session) spell(name, value string) (string, error) {
	if setting.IsOwn(name) || placeholder(name) || name == "application_name" && plainName(value) {
		return value, nil
	}
	key := spellingKey{version: s.catalog().Version, role: s.client.Role.Name, name: name, value: value, dateStyle: s.parameter("datestyle")}
	if spelled, ok := s.spellings.Get(key); ok {
		return spelled, nil
	}
	p, err := s.informant(cursorPlan)
	if err != nil {
		return "", err
	}
	output, err := s.query(p, setting.ConfigSQL(name, value))
	if err != nil {
		return "", err
	}
	spelled := string(output.first())
	if len(name)+len(value)+len(spelled) <= maxSpellingBytes && !s.tx.ddl {
		s.spellings.Add(key, spelled)
	}
	return spelled, nil
}

// plainName reports whether PostgreSQL keeps an application's name as it is.
func plainName(name string) bool {
	const maxNameLength = 63
	return len(name) <= maxNameLength && !strings.ContainsFunc(name, func(r rune) bool { return r < ' ' || r > '~' })
}
