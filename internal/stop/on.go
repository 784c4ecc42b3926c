//go:build stoppoints

package stop

import (
	"context"
	"io"
	"net"
	"os"
)

var cluster = os.Getenv(Variable)

// At waits for as long as a test holds the point.
func At(p Point) { Within(context.Background(), p) }

// Within is At for work that may be cancelled.
func Within(ctx context.Context, p Point) {
	conn, err := net.Dial("unix", p.Socket(cluster))
	if err != nil {
		return // no test listens
	}
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	_, _ = io.Copy(io.Discard, conn) // however it ends, the hold is over
	_ = conn.Close()
}
