package agent

import (
	"context"
	"errors"
	"fmt"

	"github.com/ethereum/go-ethereum/common"
	"github.com/ethereum/go-ethereum/rpc"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/agent/engine"
	"github.com/meridian-network/belay/internal/agent/obey"
	"github.com/meridian-network/belay/internal/agent/upstream"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/message"
)

// Probe tests one program that an agent would call. It changes nothing.
type Probe struct {
	Subject string
	Run     func(context.Context) (detail string, err error)
}

// Probes returns a probe for each program in an agent's configuration.
func Probes(cfg *config.Agent) (all []Probe) {
	p := prober{cfg}
	add := func(key, url string, run func(context.Context, *upstream.Client) (string, error)) {
		if program := upstream.New(url); program != nil {
			all = append(all, Probe{key + " at " + program.Name(), func(ctx context.Context) (string, error) {
				defer program.Close()
				return run(ctx, program)
			}})
		}
	}
	add("node", cfg.Node, p.node)
	add("rollup_node", cfg.RollupNode, p.rollupNode)
	if cfg.AsksBelay() {
		all = append(all, Probe{"belay.urls", p.belay})
	}
	if cfg.AsksBelay() && cfg.Belay.Key != "" {
		all = append(all, Probe{"belay.key", p.key})
	}
	if cfg.Engine != nil {
		all = append(all, Probe{"engine.url at " + config.NodeName(cfg.Engine.URL), p.engine})
	}
	if cfg.Filter != nil {
		add("filter.beside", cfg.Filter.Beside, flagProbe("admin_getFailsafeEnabled"))
	}
	if cfg.Obey != nil {
		add("obey.batcher", cfg.Obey.Batcher, probeBatcher)
		for _, url := range cfg.Obey.Conductors {
			add("obey.conductors", url, flagProbe("conductor_paused"))
		}
	}
	return all
}

type prober struct{ config *config.Agent }

func (p prober) hasChain(ctx context.Context, node *upstream.Client) error {
	var id message.ChainID
	err := node.Ask(ctx, &id, "eth_chainId")
	if err == nil && id != p.config.Chain {
		err = fmt.Errorf("it serves chain %v, and not %v", id, p.config.Chain)
	}
	return err
}

func (p prober) node(ctx context.Context, node *upstream.Client) (string, error) {
	err := p.hasChain(ctx, node)
	if plainGeth := p.config.Engine != nil && p.config.Engine.PlainGeth; err == nil && plainGeth {
		var namespaces map[string]string
		if err = node.Ask(ctx, &namespaces, "rpc_modules"); err == nil && namespaces["testing"] == "" {
			err = errors.New("engine.plain_geth needs the testing namespace at this URL")
		} else if err == nil && p.config.Engine.Listen != "" && namespaces["txpool"] == "" {
			err = errors.New("engine.plain_geth needs the txpool namespace at this URL, or stuck messages can empty every block")
		}
	}
	return "it serves chain " + p.config.Chain.String(), err
}

func (p prober) engine(ctx context.Context) (string, error) {
	node, err := engine.Open(p.config)
	if err != nil {
		return "", err
	}
	defer node.Close()
	if err := p.hasChain(ctx, node.Client); err != nil || p.config.Obey == nil {
		return "it accepts the secret", err
	}
	method, err := node.CanRebuild(ctx)
	return "it accepts the secret, and the agent knows its fork (" + method + ")", err
}

func (p prober) rollupNode(ctx context.Context, rollup *upstream.Client) (string, error) {
	var status struct {
		Safe struct{ Hash common.Hash } `json:"safe_l2"`
	}
	if err := rollup.Ask(ctx, &status, "optimism_syncStatus"); err != nil {
		return "", err
	}
	node := upstream.New(p.config.Node)
	defer node.Close()
	var safe *engine.Header
	if err := node.Ask(ctx, &safe, "eth_getBlockByHash", status.Safe.Hash, false); safe == nil {
		return "", errors.Join(errors.New("the node lacks its safe head, so it is resetting, or drives another chain"), err)
	}
	if p.config.Obey == nil {
		return "the node has its safe head", nil
	}
	detail, err := flagProbe("admin_sequencerActive")(ctx, rollup)
	if err != nil {
		err = fmt.Errorf("%w; start it with --rpc.enable-admin", err)
	}
	return detail, err
}

func (p prober) belay(ctx context.Context) (string, error) {
	belay, err := dialBelay(p.config.Belay)
	if err != nil {
		return "", err
	}
	defer belay.Close()
	_, err = belay.Gate(ctx, p.config.Chain)
	if err == nil && p.config.Obey != nil {
		if _, err = belay.RebuildRecord(ctx, p.config.Chain); err != nil {
			err = fmt.Errorf("%w; upgrade the validators before their agents", err)
		}
	}
	return "Belay follows chain " + p.config.Chain.String(), err
}

// key sends a declaration that no validator records, as it links one chain twice. A validator looks at the key first.
func (p prober) key(ctx context.Context) (string, error) {
	belay, err := dialBelay(p.config.Belay)
	if err != nil {
		return "", err
	}
	defer belay.Close()
	link := api.ChainBlock{ChainID: p.config.Chain}
	err = belay.DeclareLinks(ctx, p.config.Chain, api.Declaration{Links: []api.ChainBlock{link, link}})
	switch refusal, refused := errors.AsType[*api.Error](err); {
	case refused && refusal.Code == api.CodeMalformed:
		err = nil
	case refused && refusal.Code == api.CodeUnauthorized:
		err = fmt.Errorf("%w; `belay keys issue NAME --chain %v` gives one", err, p.config.Chain)
	}
	return "it is the key of chain " + p.config.Chain.String(), err
}

func flagProbe(method string) func(context.Context, *upstream.Client) (string, error) {
	return func(ctx context.Context, program *upstream.Client) (string, error) {
		var flag bool
		err := program.Ask(ctx, &flag, method)
		return fmt.Sprintf("%s is %t", method, flag), err
	}
}

// probeBatcher can call only one of a batcher's own methods, as each of the others changes something.
func probeBatcher(ctx context.Context, batcher *upstream.Client) (string, error) {
	if stopped, err := obey.BatcherIsStopped(ctx, batcher); err != nil {
		return "", err
	} else if stopped != nil {
		return fmt.Sprintf("it shows whether it runs, and stopped is %t", *stopped), nil
	}
	const detail = `it has no admin_getBatcherStatus, so once stopped it must refuse a stop or a flush as "not running"`
	var namespaces map[string]string
	err := batcher.Ask(ctx, &namespaces, "rpc_modules")
	if _, answered := errors.AsType[rpc.Error](err); answered {
		return detail, nil
	}
	if err == nil && namespaces["admin"] == "" {
		err = errors.New("it has no admin namespace; start it with --rpc.enable-admin")
	}
	return detail, err
}
