package gather

import (
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/plan"
	"zoneproof/internal/sql/effect"
)

// Session gives a statement's shards what its code may ask of the session, or refuses it.
func Session(s *executor.Env, st executor.Planned, params plan.Params) error {
	if err := sharePID(s, st); err != nil {
		return err
	}
	if st.Plan.HasAny(effect.Dynamic, effect.Declared) || st.Plan.Settings != nil {
		if err := s.Config.ShareStartup(st.Plan); err != nil {
			return err
		}
	}
	if st.Plan.Has(effect.Dynamic) {
		if err := s.Co.ExpectDynamic(st.Plan, st.SQL, params.Values); err != nil {
			return err
		}
	}
	return nil
}

// sharePID gives the session's pid to a statement's shards, if its code may ask for that.
func sharePID(s *executor.Env, st executor.Planned) error {
	if !st.Plan.NeedsPID(st.SQL, st.Scope.Catalog) {
		return nil
	}
	if err := s.Co.Flush(); err != nil {
		return err
	}
	return s.Co.SharePID()
}
