package postgres

func (s *Server) Pid() int { return s.process.cmd.Process.Pid }

func (s *Server) Log() string { return s.process.output.String() }

var ChildrenOf = childrenOf

// WithLSN returns the first page of a file, with another LSN and a checksum to match.
func WithLSN(file []byte, lsn uint64) []byte {
	p := append(page(nil), file[:pageBytes]...)
	native.PutUint32(p, uint32(lsn>>32))
	native.PutUint32(p[4:], uint32(lsn))
	native.PutUint16(p[pageChecksumAt:], uint16(p.checksum(0)))
	return p
}
