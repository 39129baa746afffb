package endpoint

import (
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"os"
	"strings"
)

// KeyVariable is the environment variable that holds the key, if no file does.
const KeyVariable = "PICKET_EMBEDDING_KEY"

// Config says where the service is. It holds no secret.
type Config struct {
	// URL is the API's base, such as https://host/v1, or its embeddings path. It has no default.
	URL string `json:"url,omitempty"`
	// KeyFile is read for each call, so that the key can be replaced while gateways run.
	KeyFile string `json:"key_file,omitempty"`
}

// Check returns an error unless the URL can be used. It doesn't repeat the URL, which may have been given a secret.
func (c Config) Check() error {
	_, err := c.target()
	return err
}

func (c Config) target() (*url.URL, error) {
	u, err := url.Parse(c.URL)
	if err != nil || u.Scheme != "http" && u.Scheme != "https" || u.Hostname() == "" {
		return nil, errors.New("the embedding URL must begin with https:// or http://, and name a host")
	}
	query := u.Query()
	query.Del("api-version")
	if u.User != nil || len(query) > 0 || u.Fragment != "" {
		return nil, fmt.Errorf("the embedding URL is stored in the open, so it may hold no password, and no parameter "+
			"but api-version: put the key in a file, or in %s", KeyVariable)
	}
	if u.Path = strings.TrimRight(u.Path, "/"); !strings.HasSuffix(u.Path, "/embeddings") {
		u.Path += "/embeddings"
	}
	return u, nil
}

// key returns "" if there is none, as a local service may not need one.
func (c Config) key() (string, error) {
	key, source := os.Getenv(KeyVariable), KeyVariable
	if c.KeyFile != "" {
		data, err := os.ReadFile(c.KeyFile)
		if err != nil {
			return "", fmt.Errorf("the gateway can't read the embedding key: %w", err)
		}
		key, source = string(data), c.KeyFile
	}
	key = strings.TrimSpace(strings.TrimPrefix(key, "\uFEFF"))
	switch {
	case key == "" && c.KeyFile == "":
		return "", nil
	case key == "" || strings.ContainsFunc(key, func(r rune) bool { return r <= ' ' || r > '~' }):
		return "", fmt.Errorf("%s must hold the embedding key, and nothing else", source)
	case !c.isPrivate():
		return "", errors.New("the embedding key would cross the network in the clear: use an https:// URL")
	}
	return key, nil
}

// isPrivate reports whether calls are encrypted, or stay on this machine.
func (c Config) isPrivate() bool {
	u, err := c.target()
	if err != nil {
		return false
	}
	address, _ := netip.ParseAddr(u.Hostname())
	return u.Scheme == "https" || u.Hostname() == "localhost" || address.IsLoopback()
}
