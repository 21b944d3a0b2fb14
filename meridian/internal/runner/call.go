package runner

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/ethereum/go-ethereum/rpc"
	"github.com/golang-jwt/jwt/v5"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/meridian/internal/sleep"
	"github.com/meridian-network/belay/meridian/internal/workload"
)

const (
	callTimeout = time.Second
	// leaderPatience is how long an event waits for the voters to have a leader.
	leaderPatience = 45 * time.Second
)

// direct reaches nodes without the environment's proxy.
var direct = &http.Client{Transport: &http.Transport{IdleConnTimeout: 10 * time.Second}}

// call makes one attempt at a validator's method. No fault of the network but a narrow link is in its way.
func (r *run) call(ctx context.Context, n *node, s service, result any, method string, params ...any) error {
	timeout := callTimeout + 8*(r.Workload.Network.LongestDelay()+r.Workload.LongestQueue())
	if method == "admin_abandonChain" {
		timeout += 3 * time.Second // Belay waits 2 s for settlement, whose nodes may trail, in case the chain has just posted.
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	options := []rpc.ClientOption{rpc.WithHTTPClient(direct)}
	if s == adminService {
		options = append(options, rpc.WithHTTPAuth(r.authorize))
	}
	validator, err := rpc.DialOptions(ctx, n.url(s), options...)
	if err != nil {
		return err
	}
	defer validator.Close()
	return validator.CallContext(ctx, result, method, params...)
}

func (r *run) authorize(h http.Header) error {
	token, err := jwt.NewWithClaims(jwt.SigningMethodHS256, jwt.MapClaims{"iat": time.Now().Unix()}).SignedString(r.secret[:])
	h.Set("Authorization", "Bearer "+token)
	return err
}

// askLeader returns the voter that most voters follow, if there is one and it runs.
func (r *run) askLeader(ctx context.Context) (workload.Node, bool) {
	voters := r.voters()
	answers := make(chan workload.Node, len(voters))
	for _, name := range voters {
		go func() {
			var view api.Node
			_ = r.call(ctx, r.nodes[name], rpcService, &view, "belay_node") // silence is a vote for nobody
			answers <- workload.Node(view.Leader)
		}()
	}
	votes := map[workload.Node]int{}
	for range voters {
		named := <-answers
		votes[named]++
		if n := r.nodes[named]; n != nil && votes[named] > len(voters)/2 && !n.harmed() {
			r.lastLeader.Store(named)
			return named, true
		}
	}
	r.lastLeader.Store(workload.Node(""))
	return "", false
}

// cast says who plays the parts that an event names by role.
type cast map[workload.Node]workload.Node

func (c cast) of(name workload.Node) workload.Node {
	if player, ok := c[name]; ok {
		return player
	}
	return name
}

// castNow waits for the voters to have a leader, and picks a follower.
func (r *run) castNow(ctx context.Context) (cast, error) {
	ctx, cancel := context.WithTimeout(ctx, leaderPatience)
	defer cancel()
	for {
		if leader, ok := r.askLeader(ctx); ok {
			return cast{workload.Leader: leader, workload.Follower: r.followerOf(leader)}, nil
		}
		if !sleep.For(ctx, 20*time.Millisecond) {
			return nil, errors.Join(fmt.Errorf("the voters had no leader for %v", leaderPatience), ctx.Err())
		}
	}
}

// followerOf prefers a voter that runs. Across machines all must pick the same without
// knowing which do, so they take the first.
func (r *run) followerOf(leader workload.Node) (follower workload.Node) {
	for _, name := range r.voters() {
		if name == leader {
			continue
		}
		if follower = name; r.Hosts != nil || !r.nodes[name].harmed() {
			break
		}
	}
	return follower
}
