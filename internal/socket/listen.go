package socket

import (
	"cmp"
	"context"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// Listen opens a TCP port. If it is shared, other processes of the same user may
// open it too, and the kernel spreads new connections among them.
func Listen(address string, shared bool) (net.Listener, error) {
	var config net.ListenConfig
	if shared {
		config.Control = enable(unix.SOL_SOCKET, unix.SO_REUSEPORT)
	}
	return config.Listen(context.Background(), "tcp", address)
}

// DialFrom returns a dialer with a source address. It leaves the port for connect
// to choose, which can give one port to many connections. Bind reserves it, and
// fails once a machine's other sockets, closed ones included, hold all 28,000.
func DialFrom(source net.IP) net.Dialer {
	return net.Dialer{LocalAddr: &net.TCPAddr{IP: source}, Control: enable(unix.IPPROTO_IP, unix.IP_BIND_ADDRESS_NO_PORT)}
}

func enable(level, option int) func(_, _ string, raw syscall.RawConn) error {
	return func(_, _ string, raw syscall.RawConn) (err error) {
		failed := raw.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), level, option, 1) })
		return cmp.Or(failed, err)
	}
}
