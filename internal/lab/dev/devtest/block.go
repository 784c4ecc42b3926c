package devtest

import (
	"fmt"
	"math/rand/v2"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
)

// ClaimBlock reserves 127.BLOCK.0.0/16 from all other tests on this machine, by listening in it
// until the test ends. A port that is free says little, since its process may have yet to start.
func ClaimBlock(t testing.TB) byte {
	var err error
	for _, i := range rand.Perm(250) {
		block := byte(2 + i)
		var claim net.Listener
		if claim, err = net.Listen("tcp", fmt.Sprintf("127.%d.255.1:5001", block)); err == nil {
			t.Cleanup(func() { _ = claim.Close() })
			return block
		}
	}
	require.FailNow(t, "no block of loopback addresses is free", "%v", err)
	return 0
}
