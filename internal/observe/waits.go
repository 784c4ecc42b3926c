package observe

import (
	"encoding/json"
	"net/http"
	"time"

	"zoneproof/internal/waits"
)

// WaitsPath gives the nanoseconds that have been spent on each wait. Unlike a scrape, it counts
// the waits that have not ended, and is cheap enough to ask for many times a second.
const WaitsPath = "/debug/waits"

func addWaits(mux *http.ServeMux, read func() waits.Readings) {
	mux.HandleFunc("GET "+WaitsPath, func(w http.ResponseWriter, _ *http.Request) {
		spent := map[waits.Kind]time.Duration{}
		for kind, reading := range read() {
			spent[kind] = reading.Spent()
		}
		_ = json.NewEncoder(w).Encode(spent) // the client has gone
	})
}
