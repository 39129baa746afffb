package main

import (
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	picketv1 "larkmoor.example/picket/gen/picket/v1"
	"larkmoor.example/picket/internal/index/shard"
	"larkmoor.example/picket/internal/schema/content"
	"larkmoor.example/picket/internal/schema/keys"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/keyword"
	"larkmoor.example/picket/internal/text/metadata"
)

// blobs is a shard's source. A content id is a position in it.
type blobs []content.Blob

func (b blobs) Read(key content.Key) (content.Blob, error) { return b[key.ID], nil }

func (blobs) Prefetch([]shard.Hit, shard.Turn) {}

func (b blobs) Vector(key content.Key, chunk uint32, into []float32) bool {
	return embed.ChunkVector(b[key.ID], int(chunk), into)
}

func (b blobs) Text(key content.Key, chunk uint32) (title, text string, ok bool) {
	return b[key.ID].Title(), b[key.ID].Text(int(chunk)), true
}

func (b blobs) Metadata(key content.Key, _ uint32) (map[string]string, metadata.Lists, bool) {
	values, lists := b[key.ID].AllMetadata()
	return values, lists, true
}

// openPicket times one shard: parsing, the samples, the weights and the search. The peers have no recheck either.
func openPicket(c *corpus, dir string) (system, error) {
	sealer, vector := content.NewSealer([]byte("no secret")), slices.Repeat([]float32{1}, embed.DefaultDimensions)
	source := make(blobs, c.rows/chunksPerDocument)
	var rules []*wire.Op
	var updates []shard.Update
	for folder := range folders {
		for _, group := range groupsOf(folder) {
			key := keys.FactKey(fmt.Sprint("folder:", folder), keys.Viewer, "group:"+group)
			rules = append(rules, &wire.Op{Key: key})
		}
	}
	for i := range source {
		doc := &picketv1.Document{Id: fmt.Sprint(i)}
		for position := range chunksPerDocument {
			r := c.row(i*chunksPerDocument + position)
			doc.Title, doc.Chunks = r.title, append(doc.Chunks, &picketv1.Chunk{Text: r.text, Vector: vector})
		}
		source[i] = sealer.Encode(uint64(i), doc)
		folder := fmt.Append(nil, c.folderOf(i*chunksPerDocument))
		rules = append(rules, &wire.Op{Key: keys.FactKey("doc:"+doc.Id, keys.Parent, ""), Value: folder})
		version := &wire.Version{Content: uint64(i), Chunks: chunksPerDocument}
		updates = append(updates, shard.Update{Doc: doc.Id, Version: version})
	}
	dir = filepath.Join(dir, "picket")
	if err := os.RemoveAll(dir); err != nil {
		return system{}, err
	}
	s := shard.Open(dir, embed.DefaultSpace, source, slog.Default())
	s.Settle()
	if err := s.ApplyRules(rules); err != nil {
		return system{}, err
	}
	s.SetVersions(updates)
	for s.Stats().Merging {
		time.Sleep(100 * time.Millisecond)
	}
	return system{"Picket", func(words []string, group string) (int, error) {
		text, principals := strings.Join(words, " "), [][]byte{[]byte("group:" + group)}
		req := &wire.ShardSearchRequest{Principals: principals, Limit: 10, Floor: -2}
		query := keyword.Parse(text)
		req.Keywords = &wire.Keywords{Query: query.Encode(weigh(s, query, principals))}
		return len(s.Search(req)), nil
	}}, nil
}

// onlyTurn is the shard.Turn of a search that shares its core with no other.
type onlyTurn struct{}

func (onlyTurn) Yield() bool                     { return true }
func (onlyTurn) Wait(read func())                { read() }
func (onlyTurn) Borrow(func() bool, func()) bool { return false }

func weigh(s *shard.Shard, query *keyword.Query, principals [][]byte) keyword.Weights {
	req := &wire.ShardSearchRequest{Principals: principals}
	for _, term := range query.Sampled() {
		req.SampleTerms = append(req.SampleTerms, uint64(term))
	}
	samples := keyword.NewSamples(len(req.SampleTerms))
	req.Limit = uint32(keyword.SampleSizeFor(len(samples)))
	lists := s.Sample(req, onlyTurn{})
	for i := range samples {
		for _, at := range lists.Of(i) {
			samples[i].Add(keyword.LotOf(lists.Document(at), lists.Chunks[at]), keyword.Length(lists.Lengths[at]))
		}
	}
	return query.Weigh(samples)
}
