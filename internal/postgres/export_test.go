package postgres

func (s *Server) Pid() int { return s.process.cmd.Process.Pid }

func (s *Server) Log() string { return s.process.output.String() }

var ChildrenOf = childrenOf
