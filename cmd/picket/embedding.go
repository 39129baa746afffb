package main

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"

	"github.com/spf13/pflag"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/ingest/textfile"
	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

func addEmbeddingFlags(flags *pflag.FlagSet, e *cluster.Embedding) {
	flags.IntVar(&e.Dimensions, "dimensions", embed.DefaultDimensions,
		fmt.Sprintf("the length of vectors, up to %d; only the default has a built-in embedding", embed.MaxDimensions))
	flags.StringVar(&e.Model, "embedding-model", "",
		"the `NAME` of the model that makes the vectors, in place of the built-in embedding")
	flags.StringVar(&e.QueryPrefix, "query-prefix", "", "the `TEXT` that the model wants before each query, such as 'query: '")
	flags.StringVar(&e.PassagePrefix, "passage-prefix", "", "the `TEXT` that the model wants before each chunk, such as 'passage: '")
	flags.StringVar(&e.URL, "embedding-url", "",
		"the base `URL` of an OpenAI-compatible API, which is sent all text that comes without a vector")
	flags.StringVar(&e.KeyFile, "embedding-key-file", "",
		"a `FILE` on each gateway's host with that API's key, in place of $"+endpoint.KeyVariable)
}

func resolveEmbeddingFlags(e *cluster.Embedding) (err error) {
	if e.Dimensions < 1 || e.Dimensions > embed.MaxDimensions {
		return fmt.Errorf("--dimensions runs from 1 to %d, not %d", embed.MaxDimensions, e.Dimensions)
	}
	if e.KeyFile == "" {
		return nil
	}
	// It may be the key itself, which must be neither stored nor repeated.
	if _, err := os.Stat(e.KeyFile); err != nil {
		return errors.New("--embedding-key-file must name a file that exists, and holds the key")
	}
	e.KeyFile, err = filepath.Abs(e.KeyFile)
	return err
}

// readVector reads a JSON list of numbers from a file, or from stdin for "-".
func readVector(path string, stdin io.Reader) (vector []float32, err error) {
	from := stdin
	if path != "-" {
		file, err := os.Open(path)
		if err != nil {
			return nil, fmt.Errorf("--vector: %w", err)
		}
		defer file.Close()
		from = file
	}
	data, err := io.ReadAll(textfile.Decode(from))
	if err != nil {
		return nil, fmt.Errorf("--vector: %w", err)
	}
	if json.Unmarshal(data, &vector) != nil || len(vector) == 0 || bytes.Contains(data, []byte("null")) {
		return nil, fmt.Errorf("--vector: %s must hold one JSON list of numbers, such as [0.12, -0.4]", path)
	}
	return vector, nil
}
