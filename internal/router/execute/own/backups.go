package own

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/execute/executor"
	"zoneproof/internal/router/plan"
)

// RestoreShard answers zoneproof.restore_shard.
func (s Runner) RestoreShard(shard int, key string) error {
	s.Out.FlushIfDue()
	s.Interrupt.Watch()
	role, err := s.Co.Rights(executor.ProofFor(plan.RestoreShard))
	if err != nil {
		return err
	}
	if err := s.WarnDoor(); err != nil {
		return err
	}
	answer, err := admin.RestoreShard(s.Interrupt.Ctx, s.Fleet, role, shard, key)
	if err != nil {
		return err
	}
	s.Out.Send(&pgproto3.DataRow{Values: [][]byte{[]byte(answer)}})
	s.Out.Tag("SELECT 1")
	return nil
}
