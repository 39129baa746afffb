package main

import (
	"errors"
	"fmt"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/gofrs/flock"
	"github.com/spf13/cobra"

	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/ingest/connect"
	"larkmoor.example/picket/internal/ingest/importer"
	"larkmoor.example/picket/internal/schema/validate"
)

// An opener makes a source of one kind, once the flags are parsed. It doesn't reach the source yet.
type opener func(connect.Config) (connect.Source, error)

// sourceKinds adds each kind's own flags, and returns the openers by the schemes of their addresses.
func sourceKinds(cmd *cobra.Command) map[string]opener {
	return map[string]opener{"smb": shareKind(cmd), "ldaps": directoryKind(cmd)}
}

func connectCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "connect --dir DIR --source NAME ADDRESS",
		Short: "Keep a file share or its directory in step, with their own permissions",
		Long: `Keep a file share (smb://HOST/SHARE) or its directory (ldaps://HOST/BASE_DN) in step, with their own permissions.

Nobody is served a file who couldn't open it at the share. Where Picket can't say the same as the share's rules,
it closes more, and lists that. A source that hasn't been read whole for --max-lag serves nothing until it has,
even if this command has died. People's walls, retractions and holds lie on top.
A share opens nothing until its directory has been read again, so keep the directory's command running.

The account is $PICKET_SOURCE_USER, with $PICKET_SOURCE_PASSWORD or the file $PICKET_SOURCE_PASSWORD_FILE.
The key needs the scopes documents, permissions, lift and connect. After an interruption, run the same command again.`,
		Example: "  picket connect --dir DIR --source staff ldaps://dc.corp.example/DC=corp,DC=example\n" +
			"  picket connect --dir DIR --source claims smb://files.corp.example/claims",
		Args: cobra.ExactArgs(1),
	}
	target := addClientFlags(cmd)
	var config connect.Config
	flags := cmd.Flags()
	flags.StringVar(&config.Name, "source", "", "the source's `name`, which also begins the ids of its files")
	flags.DurationVar(&config.Every, "every", 5*time.Second, "the `time` between two readings of the source")
	flags.DurationVar(&config.MaxLag, "max-lag", 24*time.Hour, "the `time` without a whole pass after which the source serves nothing")
	flags.StringVar(&config.StateDir, "state", "",
		"the private `folder` for a copy of the source's files (default DIR/connect/NAME, or with --url one in the user's cache folder)")
	once := flags.Bool("once", false, "make one pass, and exit")
	maxRemovals := flags.Uint32("max-removals", 0, "remove up to this many things that the source has lost, even if part of it seems to be missing")
	asJSON := flags.Bool("json", false, "print each report as JSON")
	kinds := sourceKinds(cmd)
	cmd.RunE = func(cmd *cobra.Command, args []string) (err error) {
		if flags.Changed("max-removals") {
			config.MaxRemovals = new(int(*maxRemovals))
		}
		if config.URL, err = parseSourceAddress(args[0], kinds); err != nil {
			return err
		}
		if err := checkConnect(config, *once); err != nil {
			return err
		}
		if config.Login, err = connect.ReadLogin(); err != nil {
			return err
		}
		c, err := target.dial()
		if err != nil {
			return err
		}
		unlock, err := claimState(&config, target.dir)
		if err != nil {
			return err
		}
		defer unlock()
		const progressPause = 10 * time.Second
		config.Cluster, config.Progress = importer.Over(c), connect.Lines(cmd.ErrOrStderr(), progressPause)
		config.Warn = func(err error) { fmt.Fprintln(cmd.ErrOrStderr(), "picket:", display.SafeLines(err.Error())) }
		source, err := kinds[config.URL.Scheme](config)
		if err != nil {
			return err
		}
		printer := &passPrinter{cmd: cmd, asJSON: *asJSON}
		if *once {
			return printer.print(connect.Once(cmd.Context(), config, source))
		}
		surviveClosedPipes()
		return connect.Run(cmd.Context(), config, source, printer.log)
	}
	return cmd
}

// parseSourceAddress never repeats the address, which may have a password in it.
func parseSourceAddress(text string, kinds map[string]opener) (*url.URL, error) {
	address, err := url.Parse(text)
	switch {
	case err != nil || kinds[address.Scheme] == nil || address.Hostname() == "":
		return nil, fmt.Errorf("the address must begin with %s://, and name a host", strings.Join(slices.Sorted(maps.Keys(kinds)), ":// or "))
	case address.User != nil:
		return nil, errors.New("the address must have no login, since other users can see it; set PICKET_SOURCE_USER and PICKET_SOURCE_PASSWORD")
	case strings.ContainsAny(text, "?#"):
		return nil, errors.New("write a ? in the address as %3F, and a # as %23")
	}
	return address, nil
}

func checkConnect(config connect.Config, once bool) error {
	const longestName = 64 - len(connect.NotePrefix)
	switch {
	case config.Name == "":
		return errors.New("give the source a name with --source")
	case len(config.Name) > longestName || strings.HasPrefix(config.Name, ".") || strings.HasPrefix(config.Name+".", connect.NotePrefix):
		return fmt.Errorf("--source may have %d characters, and begin with neither a dot nor the word %s", longestName, connect.RuleSource)
	case config.Every <= 0 || config.MaxLag <= 0:
		return errors.New("--every and --max-lag must be above 0")
	case !once && config.Every >= config.MaxLag:
		return errors.New("--every must be shorter than --max-lag, or the source would close between its passes")
	}
	return validate.Source(config.Name)
}

// claimState makes the source's folder, and keeps a second connector out of it.
func claimState(config *connect.Config, clusterDir string) (unlock func(), err error) {
	if config.StateDir == "" && clusterDir != "" {
		config.StateDir = filepath.Join(clusterDir, "connect", config.Name)
	} else if config.StateDir == "" {
		home, err := os.UserCacheDir()
		if err != nil {
			return nil, fmt.Errorf("%w; pass --state", err)
		}
		config.StateDir = filepath.Join(home, "picket", "connect", config.Name)
	}
	if err := os.MkdirAll(config.StateDir, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(config.StateDir, "lock"))
	if isOurs, err := lock.TryLock(); err != nil {
		return nil, err
	} else if !isOurs {
		return nil, fmt.Errorf("another picket connect is using %s", config.StateDir)
	}
	return func() { _ = lock.Close() }, nil
}

type passPrinter struct {
	cmd    *cobra.Command
	asJSON bool
	// said stands for the last pass that was logged.
	said string
}

// print returns the pass's error, joined with its problems.
func (p *passPrinter) print(report *connect.Report, err error) error {
	if report == nil {
		return err
	}
	for _, problem := range report.Problems {
		err = errors.Join(err, errors.New(problem))
	}
	if p.asJSON {
		return errors.Join(err, display.JSON(p.cmd.OutOrStdout(), report))
	}
	fmt.Fprintln(p.cmd.OutOrStdout(), display.SafeLines(report.Remarks()+report.Summary))
	return err
}

// log is silent about a pass that has changed nothing, and has nothing new to say.
func (p *passPrinter) log(report *connect.Report, err error) {
	said := fmt.Sprint(err)
	if report != nil {
		said += report.Remarks() + strings.Join(report.Problems, "\n")
	}
	if said == p.said && (report == nil || !report.Changed) {
		return
	}
	p.said = said
	if err := p.print(report, err); err != nil {
		fmt.Fprintln(p.cmd.ErrOrStderr(), "picket:", display.SafeLines(err.Error()))
	}
}
