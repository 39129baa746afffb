//go:build !linux

package tree

func identityAt(string) string { return "" }
