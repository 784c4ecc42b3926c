package execute

import "context"

func (m *merging) Interrupted() error {
	m.s.Interrupt.Watch()
	return context.Cause(m.s.Interrupt.Ctx)
}
