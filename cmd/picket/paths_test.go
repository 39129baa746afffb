package main

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPathOfAnotherPlaceIsRefused(t *testing.T) {
	for _, path := range []string{"s3://b/x", "s3:", "nas:2027-01", "nas1:2027", "bo@nas:", "nas:.", "10.0.0.12:/b", `C:\b`, `\\nas\b`, "~/b", "$HOME/b"} {
		require.Error(t, checkLocal(path), path)
	}
	for _, path := range []string{"b", "./s3:", "/mnt/a:b", "b-10:30", "2027-01-08T10:30:00+01:00/b", "a$b"} {
		require.NoError(t, checkLocal(path), path)
	}
}
