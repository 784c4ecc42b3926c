package link

// Backlog counts the bytes that wait to be written, as the limit on them does.
func (c *Conn) Backlog() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.sealedBytes + c.queued.Len()
}
