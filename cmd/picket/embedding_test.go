package main

import (
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"
)

func TestInitSaysWhenAModelGetsTheDefaultDimensions(t *testing.T) {
	for flags, says := range map[string]bool{"--embedding-model m": true, "--embedding-model m --dimensions 64": false, "": false} {
		cmd, notices := &cobra.Command{}, &strings.Builder{}
		f := addInitFlags(cmd)
		require.NoError(t, cmd.ParseFlags(append(strings.Fields(flags), "--dir", t.TempDir())))
		_, err := f.create(notices)
		require.NoError(t, err)
		require.Equal(t, says, strings.Contains(notices.String(), "64 dimensions"), flags)
	}
}
