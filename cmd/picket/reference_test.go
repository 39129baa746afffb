package main

import (
	"flag"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"github.com/stretchr/testify/require"
)

var update = flag.Bool("update", false, "rewrite the reference in docs/cli.md")

func TestTheReferenceHasEveryCommandAndFlag(t *testing.T) {
	const path, marker = "../../docs/cli.md", "<!-- make docs writes the rest from the commands' help. -->\n"
	page, err := os.ReadFile(path)
	require.NoError(t, err)
	introduction, _, found := strings.Cut(string(page), marker)
	require.True(t, found)

	want := introduction + marker + reference(rootCommand())
	if *update {
		require.NoError(t, os.WriteFile(path, []byte(want), 0o644))
		return
	}
	require.Equal(t, want, string(page), "run make docs")
}

func reference(parent *cobra.Command) string {
	var page strings.Builder
	for _, cmd := range parent.Commands() {
		if cmd.Hidden {
			continue
		}
		if cmd.Runnable() {
			fmt.Fprintf(&page, "\n### %s\n\n`%s %s`\n\n%s.\n%s", cmd.CommandPath(), parent.CommandPath(), cmd.Use, cmd.Short, flagTable(cmd))
		}
		page.WriteString(reference(cmd))
	}
	return page.String()
}

func flagTable(cmd *cobra.Command) string {
	var rows strings.Builder
	cmd.NonInheritedFlags().VisitAll(func(f *pflag.Flag) {
		// The introduction explains the flags that name a cluster.
		if f.Hidden || (cmd.Flag("ca-file") != nil && slices.Contains([]string{"dir", "url", "ca-file"}, f.Name)) || f.Usage == dirUsage {
			return
		}
		_, usage := pflag.UnquoteUsage(f)
		value := f.DefValue
		if slices.Contains([]string{"false", "0", "0s", "[]"}, value) {
			value = ""
		}
		fmt.Fprintf(&rows, "| `--%s` | %s | %s |\n", f.Name, value, strings.ReplaceAll(usage, "|", `\|`))
	})
	if rows.Len() == 0 {
		return ""
	}
	return "\n| flag | default | meaning |\n| --- | --- | --- |\n" + rows.String()
}
