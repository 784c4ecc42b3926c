package guc

import (
	"zoneproof/internal/router/setting"
	"zoneproof/internal/wire"
)

// The role is a setting, but a backend's yes to it is never remembered. The catalog has the
// memberships, and each statement is checked against those: see [Client.CheckRole].

// dated gives some settings a role, which is the one that has the name now.
func (st *Session) dated(values *setting.Values, name string) (*setting.Values, error) {
	return values.WithRole(name, st.client.RoleVersion())
}

// startRole is setRole at a login. A session that has moved keeps even a role that it has lost, and its statements fail.
func (st *Session) startRole(name string, how Checks) (changed *setting.Values, err error) {
	if how.Ask && !how.Moved {
		return st.withRole(st.session, name)
	}
	if changed, err = st.dated(st.session, name); err != nil || how.Moved {
		return changed, err
	}
	return changed, st.client.CheckRole(changed)
}

// setRole is SET ROLE. A local one needs no confirmed catalog, since a shard will refuse the rest of its transaction.
func (st *Session) setRole(name string, local bool) error {
	if !local && name != setting.NoRole && !st.current.Replica {
		if err := st.backends.ConfirmRoles(); err != nil {
			return err
		}
	}
	changed, err := st.withRole(st.current, name)
	if err != nil {
		return err
	}
	return st.adopt(setting.Role, changed, local)
}

// withRole has PostgreSQL judge a role that the catalog doesn't prove, since only that knows the right error.
func (st *Session) withRole(values *setting.Values, name string) (*setting.Values, error) {
	changed, err := st.dated(values, name)
	if err != nil || name != "" && st.client.ProvesRole(changed) {
		return changed, err
	}
	err = st.withoutRole(func() error {
		_, err := st.backends.QueryAny(func(inTransaction bool) []wire.Step { return spellingSteps(setting.Role, name, inTransaction) })
		return err
	})
	if err == nil { // an open transaction's backend may go by newer grants than the router's, or by older
		err = st.backends.ConfirmRoles()
	}
	if err == nil {
		changed, err = st.dated(values, name)
	}
	if err != nil {
		return nil, err
	}
	return changed, st.client.CheckRole(changed)
}

// PastLostRole asks a question about settings. If the session can no longer have its role, the one that logged in asks it.
func (st *Session) PastLostRole(ask func() error) error {
	if st.client.CheckRole(st.current) == nil {
		return ask()
	}
	return st.withoutRole(ask)
}

func (st *Session) withoutRole(ask func() error) error {
	given := st.current
	defer func() { st.current = given }()
	st.current = given.Like(setting.Role, setting.Defaults)
	return ask()
}

// beginnable leaves out a role that the transaction has replaced, if a backend would refuse to begin with it.
func (st *Session) beginnable(values *setting.Values) *setting.Values {
	if values == st.current || values.Agrees(setting.Role, st.current) || st.client.CheckRole(values) == nil {
		return values
	}
	return values.Like(setting.Role, setting.Defaults)
}
