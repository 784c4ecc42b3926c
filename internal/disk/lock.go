package disk

import (
	"errors"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// Lock takes a flock, and waits a moment for it. A process that is killed as it starts a program
// leaves its locks with the child, until that has reached exec.
func Lock(file *os.File, how int) error {
	const tries, pause = 200, 10 * time.Millisecond
	for try := 1; ; try++ {
		if err := unix.Flock(int(file.Fd()), how|unix.LOCK_NB); !errors.Is(err, unix.EWOULDBLOCK) || try == tries {
			return err
		}
		time.Sleep(pause)
	}
}
