//go:build !linux

package importer_test

func keepsBirths(string) bool { return false }
