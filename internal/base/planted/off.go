//go:build !planted

package planted

// Built reports whether this binary contains the bugs.
const Built = false

// On reports whether the bug is switched on: in this build, never.
func On(Bug) bool { return false }
