package txn

import (
	"time"

	"zoneproof/internal/router/share"
	"zoneproof/internal/wire"
)

// part is a transaction's share on one shard.
type part struct {
	shard int
	open  wire.Open
	// replica says that a replica should run it, if one can.
	replica bool
	// stream is nil before the first request, and once the part is over.
	stream Stream
	// owed are steps that must come before the client's next, such as a
	// SAVEPOINT that the router answered itself. Their output is dropped.
	owed []wire.Step
	// wrote says that it has written or locked, so its results are provisional.
	wrote bool
	// over says that it has been closed. No later request opens it again, since that would lack what it has done.
	over bool
	// lost is why it ended without passing the gate. Traceless says that this was in its first request, before any write.
	lost      error
	traceless bool
	// drew says that it may have drawn from a sequence, and outdrawn lists those from which another backend may have since.
	drew     bool
	outdrawn []string
	// hasSnapshot says that a statement has taken one, and early that the transaction's earlySnapshot is that one.
	hasSnapshot, early bool
	// tied is what the transaction's was when the part last answered.
	tied        bool
	portals     replicaPortals
	visit       share.Visit
	obligations obligations
}

// lose closes a part whose results nothing can confirm any more.
func (p *part) lose(reason error) {
	p.close()
	p.lost = reason
}

func (p *part) close() {
	p.over = true
	if p.stream != nil {
		p.stream.Close()
		p.stream = nil
	}
	p.visit.Leave(time.Now())
}
