package config

import (
	"fmt"
	"net/netip"
	"strings"
)

// Networks are ranges of IP addresses. They are a flag's value.
type Networks []netip.Prefix

func (n Networks) String() string { return strings.Trim(fmt.Sprint([]netip.Prefix(n)), "[]") }

// Type names the value in a command's help.
func (Networks) Type() string { return "networks" }

// Set adds those of a list with commas.
func (n *Networks) Set(list string) error {
	for text := range strings.SplitSeq(list, ",") {
		network, err := netip.ParsePrefix(text)
		if err != nil {
			return fmt.Errorf("%q is not a network: write one such as 10.0.9.0/24, or 10.0.9.5/32 for one machine", text)
		}
		*n = append(*n, network)
	}
	return nil
}
