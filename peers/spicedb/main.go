// Command spicedb compares who sees what in a real Picket cluster with SpiceDB's
// answers, on random organisations. See docs/reference/peers.md.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"strings"
	"time"

	"connectrpc.com/connect"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/bench"
)

// rounds is how often each organisation is changed and then compared.
const rounds = 5

// lifeOfGrants is how long after a round's start its shortest grants end. The comparison waits for that.
const lifeOfGrants = 300 * time.Millisecond

type comparison struct {
	picket *bench.Cluster
	spice  *spiceDB
	// Counts of user and document pairs. Overruled ones have a grant, and a wall, required group, level or suspension against it.
	pairs, visible, overruled, disagreements int
}

func main() {
	if err := run(context.Background()); err != nil {
		fmt.Fprintln(os.Stderr, "spicedb:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context) (err error) {
	picket := flag.String("picket", "../../bin/picket", "Picket's binary")
	spicedb := flag.String("spicedb", "spicedb", "SpiceDB's binary")
	first := flag.Uint64("seed", 1, "seed of the first organisation")
	count := flag.Uint64("organisations", 200, "how many to compare")
	flag.Parse()

	var c comparison
	if c.picket, err = bench.StartCluster(ctx, *picket, "", cluster.Options{Replicas: 1}, "connect", os.Stderr); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.picket.Close()) }()
	for seed := *first; seed < *first+*count; seed++ {
		if err := c.compare(ctx, *spicedb, newOrganisation(seed)); err != nil {
			return fmt.Errorf("organisation %d: %w", seed, err)
		}
	}
	fmt.Printf("%d organisations, %d pairs: %d visible, %d granted but overruled, %d disagreements\n", *count, c.pairs, c.visible, c.overruled, c.disagreements)
	if c.disagreements > 0 {
		return errors.New("the two disagree")
	}
	return nil
}

// compare uses a fresh SpiceDB, because its in-memory store slows down as it fills.
func (c *comparison) compare(ctx context.Context, spicedb string, o *organisation) (err error) {
	if c.spice, err = startSpiceDB(ctx, spicedb); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, c.spice.Kill()) }()
	put, err := c.populate(ctx, o)
	if err != nil {
		return err
	}
	for range rounds {
		req := &picketv1.WritePermissionsRequest{AllowUnknown: true}
		o.soon = time.Now().Add(lifeOfGrants)
		for range o.size() {
			change := o.change()
			if err := c.spice.apply(ctx, change); err != nil {
				return err
			}
			req.Changes = append(req.Changes, change)
		}
		written, err := c.picket.WritePermissions(ctx, req)
		if err != nil {
			return err
		}
		time.Sleep(time.Until(o.soon))
		for _, user := range o.users {
			if err := c.compareUser(ctx, user, o.docs, []string{put, written.Token}); err != nil {
				return err
			}
		}
	}
	return nil
}

func (c *comparison) populate(ctx context.Context, o *organisation) (token string, err error) {
	req := &picketv1.PutDocumentsRequest{}
	for _, doc := range o.docs {
		req.Documents = append(req.Documents, &picketv1.Document{Id: id(doc), Chunks: []*picketv1.Chunk{{Text: "flood clause " + doc}}})
		err = errors.Join(err, c.spice.write(ctx, "TOUCH", doc, "company", company))
	}
	for _, group := range o.groups {
		err = errors.Join(err, c.spice.write(ctx, "TOUCH", group, "anyone", "user:*"))
	}
	for _, user := range o.users {
		err = errors.Join(err, c.spice.replace(ctx, user, "level", clearance(0)))
	}
	if err != nil {
		return "", err
	}
	resp, err := c.picket.PutDocuments(ctx, req)
	return resp.GetToken(), err
}

// compareUser holds both of Picket's ways to a document to SpiceDB's answer.
func (c *comparison) compareUser(ctx context.Context, user string, docs, tokens []string) error {
	want, viewErr := c.spice.check(ctx, user, "view", docs)
	granted, grantErr := c.spice.check(ctx, user, "granted", docs)
	resp, searchErr := c.picket.Search(ctx, &picketv1.SearchRequest{
		User: id(user), Text: "flood clause", Mode: picketv1.SearchMode_SEARCH_MODE_VECTOR, Limit: 1000,
		AtLeast: tokens, WaitForIndex: true, RequireComplete: true,
	})
	if err := errors.Join(viewErr, grantErr, searchErr); err != nil {
		return err
	}
	found := map[string]bool{}
	for _, result := range resp.Results {
		doc := "doc:" + result.DocumentId
		found[doc] = true
		if _, ours := want[doc]; !ours {
			return fmt.Errorf("%s found %s, of another organisation", user, doc)
		}
	}
	for _, doc := range docs {
		_, err := c.picket.GetDocument(ctx, &picketv1.GetDocumentRequest{User: id(user), DocumentId: id(doc)})
		if err != nil && connect.CodeOf(err) != connect.CodeNotFound {
			return err
		}
		c.pairs++
		if want[doc] {
			c.visible++
		} else if granted[doc] {
			c.overruled++
		}
		if got := err == nil; got != want[doc] || found[doc] != want[doc] {
			c.disagreements++
			fmt.Printf("%s and %s: SpiceDB %t, GetDocument %t, Search %t\n", user, doc, want[doc], got, found[doc])
		}
	}
	return nil
}

func id(name string) string { return name[strings.IndexByte(name, ':')+1:] }
