// Package storetest runs a real server of S3's protocol for a test.
package storetest

import (
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"zoneproof/internal/lab/dev/proctree"
	"zoneproof/internal/postgres/pgtest"
)

// Secret is that of the server's one user.
const Secret = "very-secret"

// Server is MinIO on loopback, until its test ends.
type Server struct {
	// Place is in a bucket that has not been made.
	Place   string
	Process *os.Process
}

// Start returns once the server answers.
func Start(t testing.TB) Server {
	t.Helper()
	root, err := exec.Command("go", "list", "-m", "-f", "{{.Dir}}").Output()
	require.NoError(t, err)
	program, err := exec.Command(filepath.Join(strings.TrimSpace(string(root)), "scripts/minio-bin")).Output()
	require.NoError(t, err, "run scripts/minio-bin to see why")
	address, dir := fmt.Sprint("127.0.0.1:", pgtest.FreePort(t)), t.TempDir()
	cmd := exec.Command(strings.TrimSpace(string(program)), "server", "--quiet", "--address", address, filepath.Join(dir, "data"))
	cmd.Env = []string{"HOME=" + dir, "MINIO_ROOT_USER=tester", "MINIO_ROOT_PASSWORD=" + Secret, "MINIO_BROWSER=off", "MINIO_UPDATE=off", "MINIO_CI_CD=on"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	wait, err := proctree.Start(cmd, nil)
	require.NoError(t, err)
	t.Cleanup(func() {
		_ = cmd.Process.Kill()
		wait()
	})
	require.Eventually(t, func() bool {
		response, err := http.Get("http://" + address + "/minio/health/cluster")
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	}, time.Minute, 50*time.Millisecond)
	return Server{Place: fmt.Sprintf("s3://tester:%s@backups/tickets?endpoint=http://%s", Secret, address), Process: cmd.Process}
}
