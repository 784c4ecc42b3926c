package config

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/topology"
)

// scriptedPeer says what it was given, whatever it is told.
type scriptedPeer struct {
	net.Conn
	says io.Reader
}

func (p scriptedPeer) Read(b []byte) (int, error) { return p.says.Read(b) }
func (scriptedPeer) Write(b []byte) (int, error)  { return len(b), nil }
func (scriptedPeer) SetDeadline(time.Time) error  { return nil }

func firstVersion() *topology.Topology {
	var shard topology.Shard
	for zone := range shard.Seats {
		shard.Seats[zone] = topology.Seat{Address: fmt.Sprintf("zone%d:7000", zone), Incarnation: 1}
	}
	return &topology.Topology{
		Format: topology.Format, Cluster: "c", Version: 1, Zones: [3]string{"a", "b", "c"}, Shards: []topology.Shard{shard},
	}
}

func script(t testing.TB, values ...any) []byte {
	var said bytes.Buffer
	for _, value := range values {
		require.NoError(t, json.NewEncoder(&said).Encode(value))
	}
	return said.Bytes()
}

// heldAfter returns what a process with the first version holds, in memory and on
// disk, once a peer has had its say.
func heldAfter(t testing.TB, said []byte) *topology.Topology {
	dir, log := t.TempDir(), slog.New(slog.DiscardHandler)
	path := filepath.Join(dir, topology.File)
	require.NoError(t, firstVersion().Write(path))
	store, err := topology.OpenStore(dir, dir, log)
	require.NoError(t, err)

	p := &Process{Topology: store, Log: log}
	_ = p.ExchangeTopology(t.Context(), scriptedPeer{says: bytes.NewReader(said)}, "peer") // any refusal will do

	held, _ := store.Current()
	kept, err := topology.Read(path)
	require.NoError(t, err)
	require.Equal(t, StampOf(held), StampOf(kept))
	return held
}

// FuzzExchange checks that nothing but a valid successor displaces a topology.
func FuzzExchange(f *testing.F) {
	first := firstVersion()
	second, foreign := first.Next(), first.Next()
	foreign.Cluster = "another"
	offer := script(f, StampOf(second), second)
	require.Equal(f, StampOf(second), StampOf(heldAfter(f, offer)))

	f.Add(offer)
	f.Add(script(f, StampOf(second), news{Difference: second.Since(first)}))
	f.Add(offer[:len(offer)-2])
	f.Add(script(f, StampOf(foreign), foreign))
	f.Add(script(f, StampOf(second), nil))
	f.Add(script(f, Stamp{}, Stamp{Refused: "it"}))
	f.Fuzz(func(t *testing.T, said []byte) {
		if held := heldAfter(t, said); StampOf(held) != StampOf(first) {
			require.NoError(t, held.Validate())
			require.Equal(t, first.Cluster, held.Cluster)
			require.Greater(t, held.Version, first.Version)
		}
	})
}

func TestOnlyAPeerThatCanApplyADifferenceGetsOne(t *testing.T) {
	dir, first := t.TempDir(), firstVersion()
	second := first.Next()
	require.NoError(t, first.Write(filepath.Join(dir, topology.File)))
	store, err := topology.OpenStore(dir, dir, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, store.Offer(second))
	p := &Process{Topology: store}
	for peer, gets := range map[greeting]bool{
		{StampOf(first), true}:                      true,
		{StampOf(first), false}:                     false,
		{Stamp{Version: 1, Digest: "forked"}, true}: false,
	} {
		sent := p.newsFor(peer, second)
		require.Equal(t, gets, sent.Difference != nil)
		require.Equal(t, StampOf(second), StampOf(heldAfter(t, script(t, StampOf(second), sent))))
		if !gets {
			require.Equal(t, script(t, second), script(t, sent))
		}
	}
}
