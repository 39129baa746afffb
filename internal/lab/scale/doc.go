// Package scale has benchmarks of real processes that measure, on one machine, the parts of a cluster
// that is too large for one. docs/reference/sizing.md has their commands and results.
package scale
