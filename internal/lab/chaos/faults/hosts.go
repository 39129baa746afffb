package faults

import (
	"fmt"
	"maps"
	"path/filepath"
	"reflect"
	"slices"
	"time"

	"larkmoor.example/picket/internal/base/clock"
	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/chaos/load"
)

const (
	followEvery = 100 * time.Millisecond
	// lingerFor is how long a retired node runs on, and is rebooted, before somebody remembers to stop it.
	lingerFor = 8 * time.Second
)

func (r *Rig) keepFollowing() {
	for clock.Sleep(r.ctx, followEvery) && r.must(r.follow()) {
	}
}

// follow does what commands ask of their operator: it starts new and moved nodes
// from new bundles, and copies cluster.json to every host that is within reach.
// Those that it replaces run on with the configuration that they had.
func (r *Rig) follow() error {
	r.following.Lock()
	defer r.following.Unlock()
	config, err := cluster.Load(r.picket.Dir)
	if err != nil {
		return err
	}
	for _, n := range r.all() {
		if _, listed := config.Node(n.Name); !listed {
			r.retire(n)
		}
	}
	var starting []*node
	for _, listed := range config.Nodes {
		n, isNew, err := r.host(config, listed)
		if err != nil && r.hasRetired(listed.Name) {
			continue // another command has deleted its keys since the configuration was read
		}
		if err != nil {
			return err
		}
		if !n.unreachable.Load() || isNew {
			if err := r.copyConfig(config, n); err != nil {
				return err
			}
		}
		if isNew {
			starting = append(starting, n)
		}
	}
	each(starting, (*node).start)
	if err := r.startSpares(config); err != nil {
		return err
	}
	redirects := r.config == nil || !maps.Equal(Gateways(r.config), Gateways(config))

	r.mu.Lock()
	defer r.mu.Unlock()
	r.config = config
	for _, n := range starting {
		if !slices.Contains(r.nodes, n) {
			r.nodes = append(r.nodes, n)
		}
	}
	if redirects {
		r.redirectClients()
	}
	return nil
}

func (r *Rig) hasRetired(name string) bool {
	latest, err := cluster.Load(r.picket.Dir)
	return err == nil && latest.IsRetired(name)
}

// host returns the node of that name, with a new directory if it is new or has moved.
func (r *Rig) host(config *cluster.Config, listed cluster.Node) (n *node, isNew bool, err error) {
	if known := r.where(func(n *node) bool { return n.Name == listed.Name }); len(known) == 0 {
		n = &node{Node: listed, rig: r}
		n.upgraded.Store(r.currentConfig() != nil) // a host that is added later gets the later build
	} else if n = known[0]; n.Addr == listed.Addr {
		return n, false, nil
	} else {
		r.keepFormer(n.leaveBehind())
	}
	if spare := r.spares[listed.Holder]; spare != nil {
		n.become(spare, listed)
		return n, false, nil
	}
	return n, true, r.install(config, listed, n)
}

// install gives a node a new directory, with its bundle. It needs r.following.
func (r *Rig) install(config *cluster.Config, listed cluster.Node, n *node) error {
	dir := r.newDir(listed.Name)
	if err := r.bundle(config, listed, dir); err != nil {
		return err
	}
	own, err := cluster.Load(dir)
	if err != nil {
		return err
	}
	listed, _ = own.Process(listed.ProcessName())
	n.settleIn(dir, listed)
	return nil
}

// newDir needs r.following.
func (r *Rig) newDir(name string) string {
	if r.lives[name]++; r.lives[name] > 1 {
		name = fmt.Sprint(name, ".", r.lives[name])
	}
	return filepath.Join(r.picket.Dir, "nodes", name)
}

// copyConfig gives n the configuration, with the proxies' addresses for its peers. It needs r.following.
func (r *Rig) copyConfig(config *cluster.Config, n *node) (err error) {
	view := config.Clone()
	view.Dir = n.dir
	for i, spare := range view.Spares {
		view.Spares[i].DataDir = filepath.Join(n.dir, "data", spare.Name)
	}
	for i, peer := range view.Nodes {
		view.Nodes[i].DataDir = filepath.Join(n.dir, "data", peer.ProcessName())
		if peer.Name == n.Name {
			continue
		}
		if view.Nodes[i].Addr, err = r.route(n.Name, peer); err != nil {
			return err
		}
	}
	if reflect.DeepEqual(view, n.view) {
		return nil
	}
	n.view = view
	return view.Save()
}

// route returns the address at which a node reaches a peer. It needs r.following.
func (r *Rig) route(from string, to cluster.Node) (addr string, err error) {
	link := [2]string{from, to.Addr}
	if r.routes[link] == "" {
		r.routes[link], err = r.network.Route(from, to.Name, to.Addr)
	}
	return r.routes[link], err
}

func (r *Rig) retire(n *node) {
	n.retired.Store(true)
	r.keepFormer(n)
	r.mu.Lock()
	defer r.mu.Unlock()
	r.nodes = slices.DeleteFunc(r.nodes, func(other *node) bool { return other == n })
	time.AfterFunc(lingerFor/2, n.reboot)
	time.AfterFunc(lingerFor, func() {
		r.endFormer(n)
		r.forgetRoutes(n.Name)
	})
}

// forgetRoutes keeps a long run, which retires hundreds of nodes, from using up the machine's ports.
func (r *Rig) forgetRoutes(name string) {
	r.following.Lock()
	defer r.following.Unlock()
	freed := r.network.Forget(name)
	maps.DeleteFunc(r.routes, func(_ [2]string, addr string) bool { return freed[addr] })
}

func (r *Rig) keepFormer(n *node) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.former = append(r.former, n)
}

func (r *Rig) endFormer(n *node) {
	n.end()
	r.mu.Lock()
	defer r.mu.Unlock()
	r.former = slices.DeleteFunc(r.former, func(other *node) bool { return other == n })
	if n.Role == cluster.Gateway {
		r.redirectClients()
	}
}

// Gateways returns the URL of each gateway that is meant to serve, by name.
func Gateways(config *cluster.Config) map[string]string {
	urls := map[string]string{}
	for _, gateway := range config.ByRole(cluster.Gateway) {
		urls[gateway.Name] = gateway.URL
	}
	return urls
}

// Serve names the clients whose calls the faults may delay, and who are told when a gateway moves.
func (r *Rig) Serve(clients *load.Load) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.clients = clients
}

// PlantGrants makes the cases that a restore will have revoked meanwhile. It must come before the first backup.
func (r *Rig) PlantGrants() { r.planted = r.clients.Plant(64) }

// redirectClients has them call replaced gateways too, for as long as those run. It needs r.mu.
func (r *Rig) redirectClients() {
	if r.clients == nil {
		return
	}
	urls := map[string]string{}
	for _, n := range r.former {
		if n.Role == cluster.Gateway {
			urls[n.Name+" (replaced)"] = n.URL
		}
	}
	maps.Copy(urls, Gateways(r.config))
	r.clients.SetGateways(urls)
}
