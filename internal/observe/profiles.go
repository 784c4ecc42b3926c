package observe

import (
	"net/http"
	"net/http/pprof"
)

// addProfiles serves Go's profiles, which have stacks and counts but no data. It
// leaves out the command line, which may have settings.
func addProfiles(mux *http.ServeMux) {
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
}
