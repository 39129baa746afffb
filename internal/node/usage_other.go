//go:build !linux

package node

import "github.com/prometheus/client_golang/prometheus"

// registerUsage adds nothing, since only Linux gives these counts.
func registerUsage(*prometheus.Registry) {}
