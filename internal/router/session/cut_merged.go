package session

import (
	"zoneproof/internal/router/merge"
	"zoneproof/internal/wire"
)

// pinScans takes a cut for a query that reads tables in more than one step.
func (m *merging) pinScans(query *merge.Query, x *merge.Execution) error {
	if m.uncut = m.explains || m.s.readsReplicas(m.alone); m.uncut {
		return nil
	}
	count, shards, err := query.Scans(x)
	if err != nil || count < 2 {
		return err
	}
	m.uncut, m.cut = true, true
	m.pins, err = m.s.pin(&m.place, shards)
	return err
}

// onCut runs the step of a query that has one only which reads tables. First sends all its
// requests, and rest those that follow its Bind.
func (m *merging) onCut(shards []int, bind wire.Step, first, rest func() ([]merge.Page, error)) ([]merge.Page, error) {
	if m.uncut || len(shards) < 2 {
		return first()
	}
	if t := m.s.newTrial(shards); t != nil {
		m.trial = t
		pages, err := first()
		if m.trial = nil; err != nil || t.passed() {
			return pages, err
		}
	}
	m.cut = true
	if err := m.s.bindOnCut(&m.place, shards, bind, m.alone); err != nil {
		return nil, err
	}
	return rest()
}
