//go:build !linux

package tree

func identityAt(string) string { return "" }

func wasWrittenAt(string) bool { return false }
