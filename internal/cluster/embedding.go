package cluster

import (
	"errors"

	"larkmoor.example/picket/internal/text/embed"
	"larkmoor.example/picket/internal/text/embed/endpoint"
)

// Embedding says which vectors a cluster holds, and where it gets those that clients don't bring. The space never
// changes. The endpoint may be added, moved or taken away, and gateways read it when they start.
type Embedding struct {
	embed.Space
	endpoint.Config
}

func (e Embedding) check() error {
	switch err := e.WithDefaults().Check(); {
	case err != nil || e.Config == endpoint.Config{}:
		return err
	case e.URL == "":
		return errors.New("an embedding key file needs an embedding URL")
	case e.Model == "":
		return errors.New("an embedding URL needs the name of an embedding model")
	}
	return e.Config.Check()
}
