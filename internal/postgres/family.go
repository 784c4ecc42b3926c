package postgres

// Postmaster returns the id of the process whose children are the rest of the server.
func (s *Server) Postmaster() int { return s.process.Pid() }
