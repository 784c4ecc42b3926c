package frontend

import "net/netip"

// Host is the client's own address, also behind a front door.
func (c *Client) Host() netip.Addr { return c.address.Addr() }
