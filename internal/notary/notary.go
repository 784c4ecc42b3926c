// Package notary is a router's part in rule 27: it remembers one random number, a nonce, for each pledge that a seat
// of its zone may make. A pledge stands while its nonces do.
//
// Nonces are kept only in memory. So a notary can forget, which revokes a pledge, but no old disk can bring one back.
package notary

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"zoneproof/internal/link"
	"zoneproof/internal/topology"
)

// Purpose carries one Question, and then a nonce.
const Purpose link.Purpose = "zoneproof-notary/1"

// Question asks for the nonce of a shard's seat in the notary's zone.
type Question struct {
	Shard  uint16
	Holder uint8
	// Revoke replaces the nonce first.
	Revoke bool
}

// Notary answers questions.
type Notary struct {
	mu sync.Mutex
	// office is locked by the one process that may answer. A router and its successor
	// share an address, and one must not give a nonce that the other has revoked.
	office *os.File
	nonces [topology.MaxShards][topology.Zones]uint64
}

// Open takes a router's folder. After an error the notary answers nothing.
func Open(folder string) (*Notary, error) {
	office, err := os.OpenFile(filepath.Join(folder, "notary.lock"), os.O_RDONLY|os.O_CREATE, 0o600)
	return &Notary{office: office}, err
}

// Close leaves the office to a successor, for good.
func (n *Notary) Close() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.office.Close()
}

// Serve answers the one question of a connection.
func (n *Notary) Serve(conn io.ReadWriter) error {
	var asked Question
	if err := binary.Read(conn, binary.BigEndian, &asked); err != nil {
		return err
	}
	nonce, err := n.answer(asked)
	if err != nil {
		return err
	}
	return binary.Write(conn, binary.BigEndian, nonce)
}

func (n *Notary) answer(asked Question) (uint64, error) {
	if asked.Shard >= topology.MaxShards || asked.Holder >= topology.Zones {
		return 0, fmt.Errorf("no shard %d has a seat %d", asked.Shard, asked.Holder)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if err := unix.Flock(int(n.office.Fd()), unix.LOCK_EX|unix.LOCK_NB); err != nil {
		return 0, fmt.Errorf("this process is not the notary: %w", err)
	}
	nonce := &n.nonces[asked.Shard][asked.Holder]
	if *nonce == 0 || asked.Revoke {
		*nonce = rand.Uint64() | 1
	}
	return *nonce, nil
}

// Choose returns up to that many of a seat's notaries, as NAME@ADDRESS. They are routers in its zone, since it needs them whichever
// other zone is down. No two share a machine, and none shares the seat's, as far as the topology says.
func Choose(t *topology.Topology, shard int, zone topology.Zone, most int) (chosen []string) {
	near := slices.DeleteFunc(t.RoutersInService(), func(router topology.Process) bool { return router.Zone != zone })
	taken := []string{t.Shards[shard].Seats[zone].Machine}
	for turn := 0; turn < len(near) && len(chosen) < most; turn++ {
		if router := near[(shard+turn)%len(near)]; router.Machine == "" || !slices.Contains(taken, router.Machine) {
			chosen, taken = append(chosen, router.Name+"@"+router.Address), append(taken, router.Machine)
		}
	}
	return chosen
}

// Ask puts a question to one that Choose has named. A nonce is never zero.
func Ask(ctx context.Context, endpoint *link.Endpoint, notary string, question Question) (nonce uint64, err error) {
	name, address, _ := strings.Cut(notary, "@")
	conn, err := endpoint.Dial(ctx, address, name, Purpose)
	if err != nil {
		return 0, err
	}
	defer link.CloseWith(ctx, conn)()
	if err = binary.Write(conn, binary.BigEndian, question); err == nil {
		err = binary.Read(conn, binary.BigEndian, &nonce)
	}
	return nonce, err
}
