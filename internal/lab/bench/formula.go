package bench

import (
	"context"
	"io"
	"time"

	"larkmoor.example/picket/internal/cluster"
	"larkmoor.example/picket/internal/lab/bench/model"
	"larkmoor.example/picket/internal/operator"
	"larkmoor.example/picket/internal/schema/wire"
)

// An upgradable is a System that may score hybrid searches as the last release did. Any other has the current formula.
type upgradable interface {
	Formula(context.Context) model.Formula
}

// Formula implements upgradable. It is model.EitherFormula unless every gateway answers, and they agree.
func (c *Cluster) Formula(ctx context.Context) model.Formula {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Second)
	defer cancel()
	s, err := operator.Open(ctx, c.dir, io.Discard)
	if err != nil {
		return model.EitherFormula
	}
	defer s.Close()
	gateways, current := s.Cluster.Config().ByRole(cluster.Gateway), 0
	for _, gateway := range gateways {
		var its wire.Protocols
		peer := s.Dial(gateway.Name)
		err := peer.Call(ctx, wire.MethodProtocols, &wire.Protocols{}, &its)
		if peer.Close(); err != nil {
			return model.EitherFormula
		}
		if its.InForce >= wire.RulesProtocol {
			current++
		}
	}
	switch current {
	case len(gateways):
		return model.CurrentFormula
	case 0:
		return model.EarlierFormula
	}
	return model.EitherFormula
}

// watchFormula is called before the searches, and its result after them. A protocol never falls.
func (r *run) watchFormula(ctx context.Context) (end func()) {
	system, ok := r.system.(upgradable)
	if !ok || r.By != model.ByBoth || r.ExtraLoad {
		return func() {}
	}
	r.formula = system.Formula(ctx)
	return func() {
		if r.formula == model.EarlierFormula && system.Formula(ctx) != model.EarlierFormula {
			r.formula = model.EitherFormula
		}
	}
}
