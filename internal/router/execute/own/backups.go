package own

import (
	"github.com/jackc/pgx/v5/pgproto3"

	"zoneproof/internal/router/admin"
)

// RestoreShard answers zoneproof.restore_shard.
func (s Runner) RestoreShard(shard int, key string) error {
	s.Out.FlushIfDue()
	s.Interrupt.Watch()
	if err := s.WarnDoor(); err != nil {
		return err
	}
	answer, err := admin.RestoreShard(s.Interrupt.Ctx, s.Fleet, s.Role(), shard, key)
	if err != nil {
		return err
	}
	s.Out.Send(&pgproto3.DataRow{Values: [][]byte{[]byte(answer)}})
	s.Out.Tag("SELECT 1")
	return nil
}
