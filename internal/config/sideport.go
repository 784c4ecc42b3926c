package config

import (
	"errors"
	"math"
	"net"
	"net/netip"
)

// The SidePorts that name no address.
const (
	Off      SidePort = "off"
	Loopback SidePort = "loopback"
)

// SidePort says where a process serves HTTP beside its own port: Off, Loopback, an IP
// address, or one with a port. The zero value is Off. It is a flag's value.
type SidePort string

func (s SidePort) String() string { return string(s) }

// Type names the value in a command's help.
func (SidePort) Type() string { return "address" }

// Set checks a flag.
func (s *SidePort) Set(text string) error {
	_, notIP := netip.ParseAddr(text)
	_, notIPAndPort := netip.ParseAddrPort(text)
	if notIP != nil && notIPAndPort != nil && SidePort(text) != Off && SidePort(text) != Loopback {
		return errors.New(`write "loopback", "off", an IP address such as 0.0.0.0, or one with a port`)
	}
	*s = SidePort(text)
	return nil
}

// For returns the address for a process, which is not valid if there is none. By default
// its port is an offset above the process's own in the topology.
func (s SidePort) For(p *Process, offset int) netip.AddrPort {
	if address, err := netip.ParseAddrPort(string(s)); err == nil {
		return address
	}
	ip, _ := netip.ParseAddr(string(s)) // or else it is not valid
	if s == Loopback {
		// Processes that have a loopback address each may share a port number.
		if ip = p.Listener.Addr().(*net.TCPAddr).AddrPort().Addr().Unmap(); !ip.IsLoopback() {
			ip = netip.AddrFrom4([4]byte{127, 0, 0, 1})
		}
	}
	if p.port+offset > math.MaxUint16 {
		return netip.AddrPort{}
	}
	return netip.AddrPortFrom(ip, uint16(p.port+offset))
}
