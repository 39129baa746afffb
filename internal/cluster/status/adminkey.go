package status

import (
	"fmt"
	"slices"

	"larkmoor.example/picket/internal/cluster"
)

// compareAdminKeys finds gateways at which no one admin key works.
func compareAdminKeys(gateways []Answer) string {
	var first *Answer
	for _, gateway := range gateways {
		accepted := gateway.Status.GetAdminKeys()
		if len(accepted) == 0 {
			continue // it is down, or says itself what is wrong
		}
		if first == nil {
			first = &gateway
		}
		if !slices.ContainsFunc(accepted, func(hash []byte) bool { return cluster.HasHash(first.Status.AdminKeys, hash) }) {
			return fmt.Sprintf("%s and %s have different admin keys: run picket rotate admin-key", first.Node.Name, gateway.Node.Name)
		}
	}
	return ""
}

// CheckAdminKey adds a warning to a report if this directory's admin key works at none of the gateways.
func CheckAdminKey(c *cluster.Config, report *Report) {
	var accepted [][]byte
	for _, node := range report.Nodes {
		accepted = append(accepted, node.Status.GetAdminKeys()...)
	}
	if key, err := c.AdminKey(); err == nil && len(accepted) > 0 && !cluster.HasHash(accepted, cluster.HashKey(key)) {
		report.Warnings = append(report.Warnings, fmt.Sprintf("no gateway accepts the admin key in %s: "+
			"copy the file from where the key was last replaced, or run picket rotate admin-key", cluster.AdminKeyFile(c.Dir)))
	}
}
