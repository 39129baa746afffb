//go:build !linux

package tree

// IdentityAt knows no identities on this system.
func IdentityAt(string) string { return "" }
