package socket

import (
	"encoding/binary"
	"net"
	"net/netip"

	"golang.org/x/sys/unix"
)

// diagRequest is Linux's inet_diag_req_v2 for one socket, after its netlink header. Ports and addresses are in network order.
type diagRequest struct {
	Header           unix.NlMsghdr
	Family, Protocol uint8
	_                uint16
	States           uint32
	Ports            [2][2]byte
	Addresses        [2][16]byte
	_                uint32
	Cookie           uint64
}

// PeersUnread returns how many bytes wait in the socket at a connection's other end.
// It is zero unless that is on this machine, and the kernel will tell.
func PeersUnread(conn net.Conn) int {
	own, peer := addressOf(conn.LocalAddr()), addressOf(conn.RemoteAddr())
	if !peer.IsValid() || !peer.Addr().IsLoopback() && peer.Addr() != own.Addr() {
		return 0
	}
	const anyCookie = ^uint64(0)
	request := diagRequest{Family: unix.AF_INET6, Protocol: unix.IPPROTO_TCP, Cookie: anyCookie}
	request.Header = unix.NlMsghdr{Len: uint32(binary.Size(request)), Type: unix.SOCK_DIAG_BY_FAMILY, Flags: unix.NLM_F_REQUEST}
	if peer.Addr().Is4() {
		request.Family = unix.AF_INET
	}
	for i, end := range []netip.AddrPort{peer, own} {
		binary.BigEndian.PutUint16(request.Ports[i][:], end.Port())
		copy(request.Addresses[i][:], end.Addr().AsSlice())
	}
	// These are places in the netlink header, and in the inet_diag_msg after it.
	const kindAt, stateAt, queueAt = 4, unix.SizeofNlMsghdr + 1, unix.SizeofNlMsghdr + 56
	reply := askKernel(request)
	if len(reply) < queueAt+4 || binary.NativeEndian.Uint16(reply[kindAt:]) != unix.SOCK_DIAG_BY_FAMILY || reply[stateAt] != unix.BPF_TCP_ESTABLISHED {
		return 0
	}
	return int(binary.NativeEndian.Uint32(reply[queueAt:]))
}

func addressOf(address net.Addr) netip.AddrPort {
	tcp, _ := address.(*net.TCPAddr)
	return netip.AddrPortFrom(tcp.AddrPort().Addr().Unmap(), tcp.AddrPort().Port())
}

// askKernel returns nil if it fails. It doesn't wait, since the kernel answers as it takes the request.
func askKernel(request diagRequest) []byte {
	fd, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, unix.NETLINK_SOCK_DIAG)
	if err != nil {
		return nil
	}
	defer func() { _ = unix.Close(fd) }()
	message, _ := binary.Append(nil, binary.NativeEndian, request) // numbers always encode
	if _, err := unix.Write(fd, message); err != nil {
		return nil
	}
	reply := make([]byte, 512)
	count, _ := unix.Read(fd, reply)
	return reply[:max(count, 0)]
}
