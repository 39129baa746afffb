package node

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"

	"github.com/google/renameio/v2"

	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

// spaceFile, in an index node's data directory, says which vectors its content has.
const spaceFile, spaceFormat = "embedding.json", 1

type storedSpace struct {
	Format int         `json:"format"`
	Space  embed.Space `json:"space"`
}

// checkSpace refuses a cluster.json whose embedding has been changed on every host, which no other node would notice.
// The file is only a guard, so one that is missing or damaged is written anew, and one that can't be is done without.
func (p *process) checkSpace() error {
	path, space := filepath.Join(p.self.DataDir, spaceFile), p.settings.Embedding.Space
	var stored storedSpace
	data, err := os.ReadFile(path)
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields() // or else a damaged name would pass for a setting that is absent
	if err == nil && decoder.Decode(&stored) == nil && stored.Format == spaceFormat {
		if stored.Space != space {
			return fmt.Errorf("the vectors in %s have %s, and cluster.json says %s: change it back, "+
				"or restore a backup into a new cluster that has the new embedding", p.self.DataDir, stored.Space, space)
		}
		return nil
	}
	data, err = json.Marshal(storedSpace{spaceFormat, space})
	if err == nil {
		err = renameio.WriteFile(path, data, 0o600)
	}
	if err != nil {
		p.log.Warn("cannot record the embedding in the data directory", "error", err)
	}
	return nil
}

// newEndpoint returns a gateway's client of the endpoint, or nil if the cluster has none.
func (p *process) newEndpoint() (*endpoint.Client, error) {
	e := p.settings.Embedding
	if e.URL == "" {
		return nil, nil
	}
	return endpoint.New(e.Config, e.Space)
}
