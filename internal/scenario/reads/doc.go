// Package reads has only tests: of what replica reads, portals, tokens and statements on several shards may see.
package reads
