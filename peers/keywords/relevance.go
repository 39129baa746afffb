package main

import (
	"context"
	"fmt"
	"math"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"larkmoor.example/picket/client"
	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/gen/picket/v1/picketv1connect"
	"larkmoor.example/picket/internal/ingest/importer"
)

// A question names the documents that answer it. If it has a chunk or some words, only those chunks of them do.
type question struct {
	Text     string
	Relevant []string
	Chunk    *uint32
	Holding  string
}

type chunk struct {
	doc      string
	position uint32
	row
}

func (q *question) answeredBy(c chunk) bool {
	return slices.Contains(q.Relevant, strings.TrimSuffix(path.Base(c.doc), ".md")) &&
		(q.Chunk == nil || *q.Chunk == c.position) && strings.Contains(c.text, q.Holding)
}

// gain is nDCG@10, in which each relevant document counts once.
func (q *question) gain(found []chunk) float64 {
	var got, ideal float64
	counted := map[string]bool{}
	for rank := range 10 {
		discount := 1 / math.Log2(float64(rank+2))
		if rank < len(found) && q.answeredBy(found[rank]) && !counted[found[rank].doc] {
			got, counted[found[rank].doc] = got+discount, true
		}
		if rank < len(q.Relevant) {
			ideal += discount
		}
	}
	return got / ideal
}

// compareRelevance loads three corpora into one cluster, each for a user of its own name.
func compareRelevance(ctx context.Context, data, dir string) error {
	c, err := client.FromDir(dir)
	if err != nil {
		return err
	}
	defer c.Close()
	known := map[string]bool{}
	for _, set := range []struct{ name, corpus, questions string }{
		{"cranfield", "cranfield/documents.jsonl", filepath.Join(data, "cranfield/queries.jsonl")},
		{"contracts", "contracts.jsonl", "contracts.jsonl"},
		{"policies", "policies", "policies.jsonl"},
	} {
		questions, err := readLines[question](set.questions)
		if err != nil {
			return err
		}
		chunks, err := load(ctx, c, filepath.Join(data, set.corpus), set.name, known)
		if err != nil {
			return err
		}
		fmt.Printf("%s: %d chunks, %d questions; nDCG@10\n", set.name, len(chunks), len(questions))
		if err := compareOn(ctx, c, set.name, chunks, questions); err != nil {
			return err
		}
	}
	return nil
}

// load imports a corpus, grants its documents to a user, and returns their chunks as Picket has cut them.
func load(
	ctx context.Context, c *client.Client, corpus, user string, known map[string]bool,
) (chunks []chunk, err error) {
	if _, err := importer.Import(ctx, importer.Over(c), []string{corpus}, importer.Options{}); err != nil {
		return nil, err
	}
	export, grants := client.Service(c, picketv1connect.NewExportServiceClient), &picketv1.WritePermissionsRequest{}
	for page := (&picketv1.ListDocumentsResponse{}); page.Token == "" || page.NextPageToken != ""; {
		page, err = export.ListDocuments(ctx, &picketv1.ListDocumentsRequest{PageToken: page.NextPageToken})
		if err != nil {
			return nil, err
		}
		for _, d := range page.Documents {
			if known[d.Id] {
				continue
			}
			known[d.Id] = true
			fetched, err := export.FetchDocuments(ctx, &picketv1.FetchDocumentsRequest{DocumentIds: []string{d.Id}})
			if err != nil {
				return nil, err
			}
			content := fetched.Documents[0].Content
			for i, stored := range content.GetChunks() {
				chunks = append(chunks, chunk{d.Id, uint32(i), row{title: content.Title, text: stored.Text}})
			}
			grant := &picketv1.Relationship{Object: "doc:" + d.Id, Relation: "viewer", Subject: "user:" + user}
			change := &picketv1.PermissionChange{Change: &picketv1.PermissionChange_Add{Add: grant}}
			grants.Changes = append(grants.Changes, change)
		}
	}
	saved, err := c.WritePermissions(ctx, grants)
	if err == nil {
		req := &picketv1.SearchRequest{User: user, Text: "x", AtLeast: []string{saved.Token}, WaitForIndex: true}
		_, err = c.Search(ctx, req)
	}
	return chunks, err
}

func compareOn(ctx context.Context, c *client.Client, user string, chunks []chunk, questions []question) error {
	f, err := openFTS(":memory:", func(yield func(int, row) bool) {
		for i := 0; i < len(chunks) && yield(i, chunks[i].row); i++ {
			continue
		}
	})
	if err != nil {
		return err
	}
	defer f.Close()
	inPicket := func(mode picketv1.SearchMode) func(string) ([]chunk, error) {
		return func(text string) (found []chunk, err error) {
			req := &picketv1.SearchRequest{User: user, Text: text, Mode: mode, RequireComplete: true}
			resp, err := c.Search(ctx, req)
			for _, r := range resp.GetResults() {
				found = append(found, chunk{r.DocumentId, r.Chunk, row{text: r.Text}})
			}
			return found, err
		}
	}
	inFTS := func(split func(string) []string) func(string) ([]chunk, error) {
		return func(text string) (found []chunk, err error) {
			numbers, err := f.search(anyOf(split(text)), "true")
			for _, number := range numbers {
				found = append(found, chunks[number])
			}
			return found, err
		}
	}
	for _, system := range []struct {
		name   string
		search func(text string) ([]chunk, error)
	}{
		{"Picket", inPicket(picketv1.SearchMode_SEARCH_MODE_UNSPECIFIED)},
		{"Picket, by the built-in embedding", inPicket(picketv1.SearchMode_SEARCH_MODE_VECTOR)},
		{"FTS5", inFTS(wordsOf)},
		{"FTS5, without stop words", inFTS(tellingWordsOf)},
	} {
		var sum float64
		for _, q := range questions {
			found, err := system.search(q.Text)
			if err != nil {
				return err
			}
			sum += q.gain(found)
		}
		fmt.Printf("  %.4f  %s\n", sum/float64(len(questions)), system.name)
	}
	return nil
}
