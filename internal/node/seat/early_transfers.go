package seat

import (
	"time"

	"zoneproof/internal/election"
	"zoneproof/internal/link"
	"zoneproof/internal/node/seat/waltransfer"
	"zoneproof/internal/wal"
)

// This file sends a transfer unasked, while a leader is only late, so that no election waits for it.

// kindTransfer shares the heartbeats' link. It goes only to a peer whose heartbeats say that it takes those.
const kindTransfer link.Kind = 2

// transfers is guarded by Seat.mu.
type transfers struct {
	// sent is where the last early one ended, and rested is when all that were sent have had a tick each.
	sent   wal.Position
	rested time.Time
	// early is the one that the machine was last told of, and accepted one for which the seat settles anew.
	early, accepted *waltransfer.Transfer
}

// admit counts a transfer as sent, unless it is the last again or comes too soon. A leader that is only late may still send WAL,
// and each flush then makes a new transfer, which heartbeats would wait behind. So after the few that follow a real loss, one goes in each tick.
func (t *transfers) admit(end wal.Position, now time.Time) bool {
	const atOnce = 4
	owed := max(t.rested.Sub(now), 0) + election.TickInterval
	if end == t.sent || owed > atOnce*election.TickInterval {
		return false
	}
	t.sent, t.rested = end, now.Add(owed)
	return true
}

// transferEarly follows each step of the machine. The caller holds mu.
func transferEarly(s *Seat) {
	for _, peer := range s.self.Peers() {
		if lacking := s.machine.GiftFor(peer); lacking != (election.Gift{}) && s.transfers.admit(lacking.End, time.Now()) {
			go sendEarly(s, peer, lacking)
		}
	}
}

func sendEarly(s *Seat, peer election.Seat, lacking election.Gift) {
	if lacking.After.LSN == lacking.After.LSN.SegmentStart() {
		return // after a switch the peer may lack the segment's blank rest, and a transfer that differs would cost it a restart
	}
	transfer, err := waltransfer.Read(s.postgres.Data, lacking.After, lacking.End)
	if err != nil {
		s.log.Warn("cannot read the WAL that a better candidate lacks", "err", err)
		return
	}
	transfer.Era = lacking.Era
	s.mu.Lock()
	defer s.mu.Unlock()
	// What was read is that WAL only if the log is still the same.
	if now, conn := s.machine.GiftFor(peer), s.heartbeats.listeners[peer]; conn != nil && now.Era == transfer.Era && now.End == transfer.End {
		conn.Send(kindTransfer, transfer)
	}
}

func receiveEarly(s *Seat, frame link.Frame) {
	transfer := new(waltransfer.Transfer)
	err := frame.Decode(transfer)
	if err == nil {
		err = transfer.Verify()
	}
	if err != nil {
		s.log.Warn("cannot use the WAL that the other replica has sent", "err", err)
		return
	}
	s.step(func(m *election.Machine) {
		s.transfers.early = transfer
		m.Given(transfer.Gift)
	})
}
