package cluster

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
)

// Bundle writes a new directory from which the nodes can run: the configuration,
// and only the keys that they need. With admin, the command line works there
// too. The CA's key is never in a bundle, and without admin, nothing that a client may call with.
func (c *Config) Bundle(dir string, nodes []Node, admin bool) error {
	config, err := c.encode(c.changesChecksum())
	if err != nil {
		return err
	}
	if err := claimDir(dir); err != nil {
		return err
	}
	if err := c.CopyKeys(dir, nodes, admin); err != nil {
		return err
	}
	return writeSecret(filepath.Join(dir, configFile), config)
}

// BundleFiles returns what Bundle would write for one node, by the files' paths.
func (c *Config) BundleFiles(node Node) (map[string][]byte, error) {
	files, err := c.readKeys([]Node{node}, false)
	if err != nil {
		return nil, err
	}
	files[configFile], err = c.encode(c.changesChecksum())
	return files, err
}

// CopyKeys writes a bundle's keys, over any that it has.
func (c *Config) CopyKeys(dir string, nodes []Node, admin bool) error {
	files, err := c.readKeys(nodes, admin)
	if err != nil {
		return err
	}
	for _, path := range slices.Sorted(maps.Keys(files)) {
		if err := writeSecret(filepath.Join(dir, path), files[path]); err != nil {
			return err
		}
	}
	return nil
}

// readKeys returns a bundle's keys, by their paths in it.
func (c *Config) readKeys(nodes []Node, admin bool) (map[string][]byte, error) {
	files := map[string][]byte{}
	for _, name := range c.keysNeeded(nodes, admin) {
		data, err := os.ReadFile(c.keyPath(name))
		if err != nil {
			return nil, err
		}
		files[filepath.Join(keysDir, name)] = data
	}
	if admin || !slices.ContainsFunc(nodes, func(node Node) bool { return node.Role == Gateway }) {
		return files, nil
	}
	hash, err := c.AdminKeyHash()
	if err != nil {
		return nil, err
	}
	files[filepath.Join(keysDir, adminHashFile)] = []byte(encodeSecrets(hash))
	return files, nil
}

// HasKeysOf reports whether the directory is meant to run a node. Any other
// fault of its keys is for the node to report.
func (c *Config) HasKeysOf(node Node) bool {
	_, err := os.Stat(c.keyPath(node.ProcessName()))
	return !errors.Is(err, fs.ErrNotExist)
}

// keysNeeded lists files under keys/.
func (c *Config) keysNeeded(nodes []Node, admin bool) []string {
	files := []string{caPair + certExtension}
	addPair := func(name, pair string) {
		files = append(files, filepath.Join(name, pair+certExtension), filepath.Join(name, pair+keyExtension))
	}
	for _, node := range nodes {
		addPair(node.ProcessName(), nodePair)
		if node.Role == Gateway {
			files = append(files, secretFile)
		}
		if node.SpeaksTLS() && c.hasOnlyEncryptedAPI(node) {
			files = append(files, filepath.Join(node.ProcessName(), encryptedAPIFile))
		} else if node.SpeaksTLS() {
			addPair(node.ProcessName(), apiPair)
		}
	}
	if admin {
		addPair(Admin, nodePair)
		files = append(files, adminKeyFile, secretFile)
	}
	slices.Sort(files)
	return slices.Compact(files)
}
