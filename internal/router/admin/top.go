package admin

import (
	"context"
	"encoding/json"
	"fmt"

	"zoneproof/internal/catalog"
	"zoneproof/internal/router/fleet"
	"zoneproof/internal/router/top"
)

// Top watches the cluster for a moment, and returns a top.Report as JSON.
func Top(ctx context.Context, f *fleet.Fleet, role catalog.Acting) (string, error) {
	if err := authorize(role); err != nil {
		return "", err
	}
	encoded, err := json.Marshal(top.Gather(ctx, f))
	if err != nil {
		return "", failure("XX000", "", "encode the report: %v", err)
	}
	return string(encoded), nil
}

// Top returns what zoneproof.top() does.
func (r Remote) Top(ctx context.Context) (*top.Report, error) {
	text, err := r.call(ctx, "SELECT zoneproof.top()")
	if err != nil {
		return nil, err
	}
	var report top.Report
	if err := json.Unmarshal([]byte(text), &report); err != nil || report.Format != top.Format {
		return nil, fmt.Errorf("the router's report is not in format %d: use the router's release", top.Format)
	}
	return &report, nil
}
