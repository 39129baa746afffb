package node

import (
	"context"
	"slices"
	"sync"

	"larkmoor.example/picket/internal/backup"
	"larkmoor.example/picket/internal/schema/wire"
	"larkmoor.example/picket/internal/store"
)

// startArchiving runs a gateway's part in the archive. instructed is closed once the gateway knows whether there is one.
func (p *process) startArchiving(ctx context.Context, stores [2]*store.Client) (instructed <-chan struct{}, stop func()) {
	done := make(chan struct{})
	agent := &backup.Agent{
		Name: p.self.Name, DataDir: p.self.DataDir, Cluster: p.live, Keys: p.keys, Readers: stores, Clock: p.clock, Log: p.log,
		Instructed: sync.OnceFunc(func() { close(done) }),
	}
	agent.Register(p.metrics)
	p.archiver.Store(agent)
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { agent.Run(ctx) })
	return done, func() {
		cancel()
		running.Wait()
	}
}

// appendArchive adds the archive's lag to an encoded wire.NodeStatus.
func (p *process) appendArchive(status []byte) []byte {
	agent := p.archiver.Load()
	if agent == nil {
		return status
	}
	more, _ := agent.Status().MarshalVT() // strings and numbers always encode
	var own wire.NodeStatus
	_ = own.UnmarshalVT(status) // this process has just encoded it
	asStandby, _ := agent.AsStandby(&own).MarshalVT()
	return slices.Concat(status, more, asStandby)
}
