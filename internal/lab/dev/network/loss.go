package network

import (
	"errors"
	"fmt"
	"math"

	"golang.org/x/sys/unix"
)

// applyLoss has the kernel drop a share of the packets that reach the flow's source,
// so that the sender's TCP meets real losses, and repairs them as it would anywhere.
func (f *flow) applyLoss() error {
	loss := f.loop.network.between(f.from, f.to).Loss
	if f.source.fd < 0 || f.closed || loss == f.loss {
		return nil
	}
	if f.loss = loss; loss == 0 {
		return unix.SetsockoptInt(f.source.fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0)
	}
	return dropShare(f.source.fd, loss)
}

// CanDrop says why this process may not drop packets, or gives nil.
func CanDrop() error {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return err
	}
	return errors.Join(dropShare(fd, 1), unix.Close(fd))
}

func dropShare(fd int, loss float64) error {
	const random = 1<<32 - 0x1000 + 56 // SKF_AD_OFF + SKF_AD_RANDOM
	filter := []unix.SockFilter{
		{Code: unix.BPF_LD | unix.BPF_W | unix.BPF_ABS, K: random},
		{Code: unix.BPF_JMP | unix.BPF_JGE | unix.BPF_K, K: uint32(loss * math.MaxUint32), Jt: 1},
		{Code: unix.BPF_RET | unix.BPF_K, K: 0},
		{Code: unix.BPF_RET | unix.BPF_K, K: math.MaxUint32},
	}
	program := unix.SockFprog{Len: uint16(len(filter)), Filter: &filter[0]}
	if err := unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program); err != nil {
		return fmt.Errorf("dropping packets takes a socket filter, which recent kernels allow only with CAP_NET_ADMIN: %w", err)
	}
	return nil
}

// applyLosses follows a change of the rules.
func (l *loop) applyLosses() (err error) {
	for _, s := range l.sockets {
		if failed := s.reader.applyLoss(); err == nil {
			err = failed
		}
	}
	return err
}

// awaitLosses returns once every loop has applied the rules' losses.
func (n *Network) awaitLosses() (err error) {
	for _, l := range n.loops {
		done := make(chan error)
		l.post(func() { done <- l.applyLosses() })
		err = errors.Join(err, <-done)
	}
	return err
}
