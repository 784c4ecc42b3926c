package host

import (
	"cmp"
	"errors"
	"fmt"

	"zoneproof/internal/observe"
)

func (h *Host) ready() (problems error) {
	for _, p := range h.Status().Processes {
		if !p.Ready {
			problems = errors.Join(problems, fmt.Errorf("%s: %s", p.Name, cmp.Or(p.Problem, "not running yet")))
		}
	}
	return problems
}

func (h *Host) collect(s observe.Scrape) {
	status, missing := h.Status(), 0
	for _, p := range status.Processes {
		s := s.With("child", p.Name)
		s.Flag("host_child_ready", "Whether a node or router runs and listens.", p.Ready)
		s.Flag("host_child_outdated", "Whether it waits to be restarted on another image or address.", p.Outdated)
		s.Counter("host_child_restarts_total", "Times that it ended by itself.", uint64(p.Restarts))
	}
	for _, image := range status.Images {
		if !image.Ready {
			missing++
		}
	}
	s.Gauge("host_images_missing", "Images that the topology wants on the machine, and its cache lacks.", float64(missing))
}
