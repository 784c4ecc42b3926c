package faultydisk

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const writerVariable = "FAULTYDISK_TEST_WRITER"

// TestMain doubles as the process under test: it writes and syncs each file that
// is named on its input, and prints the result.
func TestMain(m *testing.M) {
	if os.Getenv(writerVariable) == "" {
		os.Exit(m.Run())
	}
	for paths := bufio.NewScanner(os.Stdin); paths.Scan(); {
		file, err := os.OpenFile(paths.Text(), os.O_WRONLY|os.O_CREATE, 0o600)
		if err == nil {
			_, err = file.WriteAt([]byte("x"), 0)
		}
		if err == nil {
			err = file.Sync()
		}
		fmt.Println(err)
	}
}

func TestOnlyTheFolderStallsAndFills(t *testing.T) {
	folder, err := filepath.EvalSymlinks(t.TempDir())
	require.NoError(t, err)
	inside, outside := filepath.Join(folder, "file"), filepath.Join(t.TempDir(), "file")
	// The shell stays, so the writer is a descendant.
	cmd := exec.Command("sh", "-c", `"$0"; exit 7`, os.Args[0])
	cmd.Env = append(os.Environ(), writerVariable+"=1")
	input, err := cmd.StdinPipe()
	require.NoError(t, err)
	output, err := cmd.StdoutPipe()
	require.NoError(t, err)
	disk, err := Start(cmd, folder)
	require.NoError(t, err)
	results := bufio.NewScanner(output)
	write := func(path string) <-chan string {
		fmt.Fprintln(input, path)
		result := make(chan string, 1)
		go func() {
			results.Scan()
			result <- results.Text()
		}()
		return result
	}

	require.Equal(t, "<nil>", <-write(inside))
	disk.Set(Full)
	require.Contains(t, <-write(inside), "no space left on device")
	require.Equal(t, "<nil>", <-write(outside))

	disk.Set(Exhausted)
	require.Equal(t, "<nil>", <-write(inside), "an overwrite needs no block")
	require.Contains(t, <-write(filepath.Join(folder, "new")), "no space left on device")

	disk.Set(Failing)
	require.Regexp(t, "^sync .*: input/output error", <-write(inside))

	disk.Set(Stalled)
	require.Equal(t, "<nil>", <-write(outside))
	held := write(inside)
	require.Never(t, func() bool { return len(held) > 0 }, 300*time.Millisecond, 10*time.Millisecond)
	require.NoError(t, os.WriteFile(filepath.Join(folder, "other"), nil, 0o600), "other processes are unaffected")
	disk.Set(Sound)
	require.Equal(t, "<nil>", <-held)

	require.NoError(t, input.Close())
	disk.Wait()
	require.Equal(t, 7, cmd.ProcessState.ExitCode())
}

func TestAMissingProgramIsAnError(t *testing.T) {
	_, err := Start(exec.Command(filepath.Join(t.TempDir(), "absent")), t.TempDir())
	require.ErrorIs(t, err, os.ErrNotExist)
}
