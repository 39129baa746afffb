// Package demo loads a small, made-up insurer's files into a cluster and shows searches by
// words, and a revocation and a retraction taking effect.
package demo

import (
	"context"
	"embed"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/cluster/display"
	"larkmoor.example/picket/internal/cluster/status"
	"larkmoor.example/picket/internal/ingest/importer"
)

//go:embed corpus
var corpus embed.FS

// corpusDir holds a copy of the corpus, and marks a cluster as a demo's.
const corpusDir = "demo-corpus"

// Prepare returns the cluster of an earlier demo in dir, or makes one. It
// refuses any other cluster. A basePort of 0 means the usual one, if it is free.
func Prepare(dir string, basePort int) (*cluster.Config, error) {
	config, err := cluster.Load(dir)
	if err == nil {
		if _, err := os.Stat(filepath.Join(dir, corpusDir)); err != nil {
			return nil, fmt.Errorf("%s holds a cluster that is not a demo's: choose another --dir", dir)
		}
		return config, nil
	}
	if !errors.Is(err, cluster.ErrNoCluster) {
		return nil, err
	}
	options := cluster.Options{BasePort: basePort}
	if basePort == 0 && !cluster.PortsFree(cluster.DefaultBasePort, options.Ports()) {
		if options.BasePort, err = cluster.FreeBasePort(options.Ports()); err != nil {
			return nil, err
		}
	}
	if config, err = cluster.Init(dir, options); err != nil {
		return nil, err
	}
	files, err := fs.Sub(corpus, "corpus")
	if err != nil {
		return nil, err
	}
	return config, os.CopyFS(filepath.Join(dir, corpusDir), files)
}

// Demo tells the story on a running cluster from Prepare.
type Demo struct {
	// Program and Dir are spelt as the user would type them.
	Program, Dir string
	Config       *cluster.Config
	Out          io.Writer

	client *client.Client
}

const (
	user      = "ana"
	query     = "flood damage"
	limit     = 3
	claim     = "claim-1041"
	withdrawn = "endorsement-flood"
)

var team = &picketv1.Relationship{Object: "folder:claims", Relation: "viewer", Subject: "group:claims"}

// Run loads the corpus, undoing an earlier run's changes, and tells the story.
func (d *Demo) Run(ctx context.Context) (err error) {
	if d.client, err = client.FromDir(d.Dir); err != nil {
		return err
	}
	defer d.client.Close()
	for _, step := range []func(context.Context) error{
		d.load, d.showSearch, d.showWords, d.showRevocation, d.showRetraction, d.grantBack,
	} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	return nil
}

func (d *Demo) load(ctx context.Context) error {
	files := []string{filepath.Join(d.Dir, corpusDir, "documents.jsonl"), filepath.Join(d.Dir, corpusDir, "permissions.csv")}
	d.say("1. Load a small insurer's policies, claims and legal files.", d.command("import", append([]string{"--reinstate"}, files...)...))
	report, err := importer.Import(ctx, importer.Over(d.client), files, importer.Options{Reinstate: true})
	if err != nil {
		return err
	}
	fmt.Fprint(d.Out, report)
	// Import waits for one replica of each shard, and the story's searches may go to any.
	return status.WaitReady(ctx, d.Config)
}

func (d *Demo) showSearch(ctx context.Context) error {
	d.say("2. Ana, of the northern claims team, searches.", d.searchCommand(query))
	found, err := d.search(ctx, query)
	if err == nil && (!slices.Contains(found, claim) || !slices.Contains(found, withdrawn)) {
		err = fmt.Errorf("the corpus has been changed since the last demo: remove %s to start afresh", d.Dir)
	}
	return err
}

func (d *Demo) showWords(ctx context.Context) error {
	for _, example := range [][2]string{
		{"3. A claim's number matches only as a whole.", "CLM-2026-001057"},
		{"A phrase in quotes matches exactly.", `"sump pump"`},
		{"The number of a claim that is walled off from her team finds nothing, as nonsense would.", "CLM-2026-001063"},
	} {
		d.say(example[0], d.searchCommand(example[1]))
		if _, err := d.search(ctx, example[1]); err != nil {
			return err
		}
	}
	return nil
}

func (d *Demo) showRevocation(ctx context.Context) error {
	d.say("4. The claims department, and so Ana's team within it, loses the claim files.",
		d.command("revoke", team.GetObject(), team.GetRelation(), team.GetSubject()), d.searchCommand(query))
	_, err := d.client.WritePermissions(ctx, &picketv1.WritePermissionsRequest{
		Changes: []*picketv1.PermissionChange{{Change: &picketv1.PermissionChange_Remove{Remove: team}}},
	})
	if err != nil {
		return err
	}
	return d.showGone(ctx, claim)
}

func (d *Demo) showRetraction(ctx context.Context) error {
	d.say("5. The flood endorsement is withdrawn.", d.command("retract", withdrawn), d.searchCommand(query))
	_, err := d.client.RetractDocuments(ctx, &picketv1.RetractDocumentsRequest{
		Retractions: []*picketv1.Retraction{{DocumentId: withdrawn}},
	})
	if err != nil {
		return err
	}
	return d.showGone(ctx, withdrawn)
}

// grantBack leaves the console something to revoke.
func (d *Demo) grantBack(ctx context.Context) error {
	d.say("6. The claims department gets its files back.", d.command("grant", team.GetObject(), team.GetRelation(), team.GetSubject()))
	_, err := d.client.WritePermissions(ctx, &picketv1.WritePermissionsRequest{
		Changes: []*picketv1.PermissionChange{{Change: &picketv1.PermissionChange_Add{Add: team}}},
	})
	if err != nil {
		return err
	}
	return status.WaitReady(ctx, d.Config)
}

func (d *Demo) showGone(ctx context.Context, id string) error {
	found, err := d.search(ctx, query)
	if err != nil {
		return err
	}
	if slices.Contains(found, id) {
		return fmt.Errorf("%s is still found: if its permissions have been changed, remove %s to start afresh", id, d.Dir)
	}
	fmt.Fprintf(d.Out, "\n%s is gone from the very next search.\n", id)
	return nil
}

// search prints the results, and returns their documents' ids.
func (d *Demo) search(ctx context.Context, text string) ([]string, error) {
	found, err := d.client.Search(ctx, &picketv1.SearchRequest{User: user, Text: text, Limit: limit, RequireComplete: true})
	if err != nil {
		return nil, err
	}
	var ids []string
	for _, result := range found.GetResults() {
		ids = append(ids, result.GetDocumentId())
	}
	return ids, display.Results(d.Out, found)
}

// Next prints what to try while the cluster stays up.
func (d *Demo) Next(ctx context.Context) error {
	defer d.client.Close()
	credentials := client.Service(d.client, picketv1connect.NewCredentialServiceClient)
	link, err := credentials.CreateConsoleLink(ctx, &picketv1.CreateConsoleLinkRequest{})
	if err != nil {
		return err
	}
	gateway := d.Config.ByRole(cluster.Gateway)[0].URL
	d.say("The cluster is still up. Ben underwrites, Cleo is a lawyer, and Eli is a contractor with one file.\nTry these in another terminal:",
		d.command("search", "--user", "cleo", "--limit", "3", "flood exclusion"),
		d.command("search", "--user", "eli", "flood exclusion"),
		d.command("explain", "--user", user, "--doc", "claim-1063"),
		d.command("status"),
		fmt.Sprintf(`curl -H "Authorization: Bearer $(%s)" -H 'Content-Type: application/json' \`+"\n"+
			`      -d '{"user": "ben", "text": "empty home"}' %s/picket.v1.SearchService/Search`,
			display.Command("cat", cluster.AdminKeyFile(d.Dir)), gateway))
	fmt.Fprintf(d.Out, "Or open the console, revoke Ana's team there, and watch her results go.\n\n  %s&%s\n\n",
		link.Url, url.Values{"user": {user}, "q": {query}, "doc": {claim}}.Encode())
	fmt.Fprintf(d.Out, "The link works once. For another: %s\n\n", d.command("console"))
	fmt.Fprintln(d.Out, "Ctrl-C stops it.")
	return nil
}

func (d *Demo) searchCommand(text string) string {
	return d.command("search", "--user", user, "--limit", strconv.Itoa(limit), text)
}

func (d *Demo) command(name string, args ...string) string {
	return display.Command(append([]string{d.Program, name, "--dir", d.Dir}, args...)...)
}

func (d *Demo) say(heading string, commands ...string) {
	fmt.Fprintf(d.Out, "\n%s\n\n", heading)
	for _, command := range commands {
		fmt.Fprintln(d.Out, "  $", command)
	}
	fmt.Fprintln(d.Out)
}
