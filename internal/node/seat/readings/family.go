package readings

import "time"

// family remembers a process's children. To list them takes a lock of the kernel's for each, on which
// all of a machine's nodes spin while a hypervisor withholds the holder's core.
type family struct {
	childrenOf func(pid int) []int
	timeUsedBy func(pid int) time.Duration

	parent int
	// used is the parent's time from before the children were listed.
	used     time.Duration
	children []int
}

// of lists them again only if the parent has run, as it must to start or reap one.
func (f *family) of(parent int) []int {
	if used := f.timeUsedBy(parent); parent != f.parent || used != f.used {
		f.parent, f.used, f.children = parent, used, f.childrenOf(parent)
	}
	return f.children
}
