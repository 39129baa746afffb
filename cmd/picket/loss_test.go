package main

import (
	"io"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestOnlyYesAffirmsThatTheOldSideIsOff(t *testing.T) {
	for typed, affirms := range map[string]bool{"yes\n": true, "yes": true, "": false, "\n": false, "y\n": false, "no\nyes\n": false} {
		err := askIfOff(t.Context(), strings.NewReader(typed), io.Discard)
		require.Equal(t, affirms, err == nil, "%q", typed)
	}
}
