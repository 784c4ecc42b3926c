// Package dashboard serves the control plane's web page. It only shows: nothing on it
// changes the cluster. Pages are rendered on the server, and run no script.
package dashboard

import (
	"bytes"
	"embed"
	"html/template"
	"net/http"
	"strconv"
	"time"

	"zoneproof/internal/control/api"
	"zoneproof/internal/router/admin"
	"zoneproof/internal/router/top"
)

// PortOffset is how far above the control plane's port its dashboard is: after etcd's two.
const PortOffset = 3

const policy = "default-src 'none'; style-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'"

var (
	//go:embed page.html style.css
	files embed.FS
	page  = template.Must(template.New("page.html").Funcs(template.FuncMap{"short": short}).ParseFS(files, "page.html"))
)

// Facts are what a page shows.
type Facts struct {
	*api.Status
	// Routers are in the topology's order. One that did not answer is nil.
	Routers []*admin.Account
	// Top is nil until the cluster has been watched.
	Top *top.Report
}

// Handler serves pages of the facts, to anyone: see Access.
func Handler(gather func() Facts) http.Handler {
	mux := http.NewServeMux()
	mux.Handle("GET /style.css", http.FileServerFS(files))
	mux.HandleFunc("GET /{$}", func(w http.ResponseWriter, r *http.Request) { servePage(w, r, gather()) })
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Content-Security-Policy", policy)
		w.Header().Set("X-Content-Type-Options", "nosniff")
		w.Header().Set("Cache-Control", "no-store")
		mux.ServeHTTP(w, r)
	})
}

func servePage(w http.ResponseWriter, r *http.Request, facts Facts) {
	if facts.Cluster == nil {
		w.Header().Set("Refresh", "1")
		http.Error(w, "The control plane is starting, and has not asked the nodes yet.", http.StatusServiceUnavailable)
		return
	}
	query := r.URL.Query()
	asked := selection{Shard: everyShard, All: query.Has("all"), Still: query.Has("still")}
	if query.Has("shard") {
		shard, err := strconv.Atoi(query.Get("shard"))
		if err != nil || shard < 0 || shard >= len(facts.Cluster.Shards) {
			http.Error(w, "No such shard: the shards are 0 to "+strconv.Itoa(len(facts.Cluster.Shards)-1)+".", http.StatusNotFound)
			return
		}
		asked.Shard = shard
	}
	var rendered bytes.Buffer
	if err := page.Execute(&rendered, newView(facts, asked)); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "text/html; charset=utf-8")
	_, _ = rendered.WriteTo(w) // the browser has gone
}

func short(d time.Duration) string {
	if d < 10*time.Second {
		return strconv.FormatInt(d.Round(time.Millisecond).Milliseconds(), 10) + " ms"
	}
	return d.Round(time.Second).String()
}
