//go:build !stoppoints

package stop

import "context"

// At does nothing.
func At(Point) {}

// Within does nothing.
func Within(context.Context, Point) {}
