// Package damage has only tests. Each starts a real cluster, spoils or swaps what a seat
// keeps on its disk, and checks that clients keep their rows while the shard mends itself.
package damage
