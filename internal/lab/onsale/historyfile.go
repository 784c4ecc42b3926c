package onsale

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"time"
)

const historyVersion = 1

// line is one line of a history file. The first has Version and Sale; each other has one field.
type line struct {
	Version int         `json:"version,omitempty"`
	Sale    *Sale       `json:"sale,omitempty"`
	Request *Request    `json:"request,omitempty"`
	Outage  *Outage     `json:"outage,omitempty"`
	Final   *EventState `json:"final,omitempty"`
}

// Write stores the history as JSON lines. The final state comes last, so that Check refuses a
// file that was cut short.
func (h *History) Write(w io.Writer) error {
	buffer := bufio.NewWriter(w)
	encoder := json.NewEncoder(buffer)
	err := encoder.Encode(line{Version: historyVersion, Sale: &h.Sale})
	for i := 0; i < len(h.Requests) && err == nil; i++ {
		err = encoder.Encode(line{Request: &h.Requests[i]})
	}
	for i := 0; i < len(h.Outages) && err == nil; i++ {
		err = encoder.Encode(line{Outage: &h.Outages[i]})
	}
	for i := 0; i < len(h.Final) && err == nil; i++ {
		err = encoder.Encode(line{Final: &h.Final[i]})
	}
	if err == nil {
		err = buffer.Flush()
	}
	if err != nil {
		return fmt.Errorf("write the history: %w", err)
	}
	return nil
}

// ReadHistory reads what History.Write wrote.
func ReadHistory(r io.Reader) (*History, error) {
	decoder := json.NewDecoder(r)
	var header line
	if err := decoder.Decode(&header); err != nil || header.Sale == nil {
		return nil, errors.New("not a history: give a file that `zoneproof onsale --history` wrote")
	}
	if header.Version != historyVersion {
		return nil, fmt.Errorf("the history has format %d and this build reads format %d: check it with the build that wrote it",
			header.Version, historyVersion)
	}
	h := &History{Sale: *header.Sale}
	for number := 2; ; number++ {
		var next line
		switch err := decoder.Decode(&next); {
		case errors.Is(err, io.EOF):
			return h, nil
		case err != nil:
			return nil, fmt.Errorf("history line %d: %w", number, err)
		case next.Request != nil:
			h.Requests = append(h.Requests, *next.Request)
		case next.Outage != nil:
			h.Outages = append(h.Outages, *next.Outage)
		case next.Final != nil:
			h.Final = append(h.Final, *next.Final)
		default:
			return nil, fmt.Errorf("history line %d is no request, outage or final state", number)
		}
	}
}

// maxHistorySpan bounds a history's times, and with them the size of a report's timeline.
const maxHistorySpan = 30 * 24 * time.Hour

func (r *Request) plausible() bool {
	return len(r.Attempts) > 0 && min(r.Due, r.End()) >= 0 && max(r.Due, r.End()) <= maxHistorySpan
}

// validate refuses a history that no complete sale could have recorded.
func (h *History) validate() error {
	if len(h.Final) != h.Sale.Events || len(h.Final) == 0 {
		return fmt.Errorf("the history has the final state of %d events of %d: it was cut short, or the database never came back",
			len(h.Final), h.Sale.Events)
	}
	if h.Sale.Duration <= 0 {
		return errors.New("the history is damaged: its sale took no time")
	}
	for i := range h.Final {
		if h.Final[i].Event != h.Sale.HottestEvent+int64(i) {
			return fmt.Errorf("the history is damaged: the final state of event %d is out of place", h.Final[i].Event)
		}
	}
	for i := range h.Requests {
		r := &h.Requests[i]
		rank := r.Event - h.Sale.HottestEvent
		if rank < 0 || rank >= int64(h.Sale.Events) || !r.plausible() {
			return fmt.Errorf("the history is damaged: request %d has no attempt, or an impossible event or time", i+1)
		}
	}
	return nil
}
