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

var update = flag.Bool("update", false, "rewrite the reference in docs/reference/cli.md")

func TestTheReferenceHasEveryCommandAndFlag(t *testing.T) {
	const path, marker = "../../docs/reference/cli.md", "<!-- make docs writes the rest from the commands' help. -->\n"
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

// leastSharers is how many commands must have the same flag for the reference to explain it only once.
const leastSharers = 3

// A flagEntry is a flag as the reference shows it. Commands share a flag if their entries are equal.
type flagEntry struct{ name, meaning string }

func reference(root *cobra.Command) string {
	commands := documentedCommands(root)
	var flags []flagEntry
	takenBy := map[flagEntry][]string{}
	for _, cmd := range commands {
		for _, f := range flagEntries(cmd) {
			if takenBy[f] == nil {
				flags = append(flags, f)
			}
			takenBy[f] = append(takenBy[f], "`"+strings.TrimPrefix(cmd.CommandPath(), root.Name()+" ")+"`")
		}
	}
	isShared := func(f flagEntry) bool { return len(takenBy[f]) >= leastSharers }

	var page strings.Builder
	page.WriteString("\n## Shared flags\n\n| flag | meaning | commands |\n| --- | --- | --- |\n")
	for _, f := range flags {
		if isShared(f) {
			meaning := strings.ReplaceAll(f.meaning, "|", `\|`)
			fmt.Fprintf(&page, "| %s | %s | %s |\n", f.name, meaning, strings.Join(takenBy[f], ", "))
		}
	}
	page.WriteString("\n## Commands\n")
	firstWith := map[string]*cobra.Command{}
	for _, cmd := range commands {
		fmt.Fprintf(&page, "\n### `%s %s`\n\n%s.\n", cmd.Parent().CommandPath(), cmd.Use, cmd.Short)
		list := flagList(cmd, isShared)
		if first := firstWith[list]; first != nil && strings.Count(list, "\n- ") > 1 {
			fmt.Fprintf(&page, "It has the flags of `%s`.\n", first.CommandPath())
			continue
		}
		firstWith[list] = cmd
		page.WriteString(list)
	}
	return page.String()
}

func documentedCommands(parent *cobra.Command) (commands []*cobra.Command) {
	for _, cmd := range parent.Commands() {
		if cmd.Hidden {
			continue
		}
		onlyGroups := cmd.HasSubCommands() && cmd.Use == cmd.Name() && len(flagEntries(cmd)) == 0
		if cmd.Runnable() && !onlyGroups {
			commands = append(commands, cmd)
		}
		commands = append(commands, documentedCommands(cmd)...)
	}
	return commands
}

// flagList names a command's shared flags, and explains the others.
func flagList(cmd *cobra.Command, isShared func(flagEntry) bool) (list string) {
	var shared, own []string
	for _, f := range flagEntries(cmd) {
		if isShared(f) {
			shared = append(shared, f.name)
		} else {
			own = append(own, fmt.Sprintf("- %s: %s\n", f.name, f.meaning))
		}
	}
	if len(shared) > 0 {
		list = "[Shared flags](#shared-flags): " + strings.Join(shared, ", ") + ".\n"
	}
	if len(own) > 0 {
		list += "\n" + strings.Join(own, "")
	}
	return list
}

func flagEntries(cmd *cobra.Command) (entries []flagEntry) {
	cmd.NonInheritedFlags().VisitAll(func(f *pflag.Flag) {
		// The introduction explains the flags that name a cluster.
		namesGateway := cmd.Flag("ca-file") != nil && slices.Contains([]string{"dir", "url", "ca-file"}, f.Name)
		if f.Hidden || namesGateway || f.Usage == dirUsage {
			return
		}
		_, usage := pflag.UnquoteUsage(f)
		if !slices.Contains([]string{"", "false", "0", "0s", "[]"}, f.DefValue) {
			usage += " (default `" + f.DefValue + "`)"
		}
		entries = append(entries, flagEntry{"`--" + f.Name + "`", strings.ReplaceAll(usage, "\n", " ")})
	})
	return entries
}
