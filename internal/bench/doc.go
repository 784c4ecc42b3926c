// Package bench holds the benchmarks that time a whole cluster. Each runs a
// checked on-sale, and fails if any answer was wrong.
package bench
