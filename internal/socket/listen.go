package socket

import (
	"cmp"
	"context"
	"net"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// Listen opens a TCP port. If it is shared, other processes of the same user may
// open it too, and the kernel spreads new connections among them.
func Listen(address string, shared bool) (net.Listener, error) {
	var config net.ListenConfig
	if shared {
		config.Control = set(option{unix.SOL_SOCKET, unix.SO_REUSEPORT, 1})
	}
	return config.Listen(context.Background(), "tcp", address)
}

// DialFrom returns a dialer with a source address. It leaves the port for connect
// to choose, which can give one port to many connections. Bind reserves it, and
// fails once a machine's other sockets, closed ones included, hold all 28,000.
//
// A connection fails once the peer's kernel has taken nothing for as long as the patience, whether it is idle or not.
// That kernel answers for a process that is paused or starved, until its buffer is full.
func DialFrom(source net.IP, patience time.Duration) net.Dialer {
	const probes = 5
	return net.Dialer{
		LocalAddr:       &net.TCPAddr{IP: source},
		KeepAliveConfig: net.KeepAliveConfig{Enable: true, Idle: patience / 2, Interval: patience / 2 / probes, Count: probes},
		Control:         set(option{unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT, 1}, option{unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT, int(patience.Milliseconds())}),
	}
}

type option struct{ level, name, value int }

func set(options ...option) func(_, _ string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) (err error) {
		failed := raw.Control(func(fd uintptr) {
			for _, o := range options {
				err = cmp.Or(err, unix.SetsockoptInt(int(fd), o.level, o.name, o.value))
			}
		})
		return cmp.Or(failed, err)
	}
}
