package settings

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"reflect"
	"slices"
	"sync"
	"time"

	"github.com/ethereum/go-ethereum/common"

	"github.com/meridian-network/belay/internal/base/latest"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/cluster"
	"github.com/meridian-network/belay/internal/config"
	"github.com/meridian-network/belay/internal/notes"
	"github.com/meridian-network/belay/internal/quorum"
	"github.com/meridian-network/belay/internal/raftlog"
	"github.com/meridian-network/belay/internal/safety"
)

// Options join a [Keeper] to the rest of its validator.
type Options struct {
	// Config is the configuration that the validator started with.
	Config *config.Config
	// Keys go with TakeoverKey, which is the validator's own.
	Keys        Keys
	TakeoverKey safety.PublicKey
	Logger      *slog.Logger
	Members     func() []raftlog.Member
	Replica     *cluster.Replica
	Quorum      *quorum.Access
	Peers       cluster.Asker
	// OnCredentials is given them whenever they change.
	OnCredentials func([]Credential)
}

// Keeper keeps what is in force at one validator up to date.
type Keeper struct {
	Options
	// Changed is prompted when something other than the agreed state has changed what is in force.
	Changed       latest.Prompt
	inForce       latest.Value[*InForce]
	heard         latest.Value[survey]
	droppedBefore []listing
	// unnoted and unoffered are prompted at each change.
	unnoted, unoffered latest.Prompt

	mu       sync.Mutex
	file     File
	keys     Keys
	memory   memory
	caughtUp bool
	// outvoted has the file's credentials that most voters lacked when they were last asked.
	outvoted []Credential
	// basis is what inForce was worked out from, and zero if the file or the keys have changed since.
	basis basis
}

type basis struct {
	stage
	known   bool
	changes uint64
}

// Paths at which a validator serves its peers.
const (
	offerPath = "/settings"
	keyPath   = "/settings/key"
	// AdminsPath gives the admin credentials that a validator accepts, with fingerprints in place of secrets.
	AdminsPath = "/admins"
)

// retryPace is the pause before a write or a question that failed is tried again.
const retryPace = 500 * time.Millisecond

// New returns a keeper that serves the peers on mux. Until [Keeper.CaughtUp] it goes by what the validator remembers.
func New(o Options, mux *http.ServeMux) *Keeper {
	k := &Keeper{
		Options: o, Changed: latest.NewPrompt(), unnoted: latest.NewPrompt(), unoffered: latest.NewPrompt(),
		file: Read(*o.Config, File{}), keys: o.Keys, memory: recall(o.Config), droppedBefore: recallDropped(o.Config),
	}
	k.Now()
	mux.HandleFunc("GET "+offerPath, serving(func(*http.Request) any { return k.Now().offer() }))
	mux.HandleFunc("GET "+keyPath, serving(func(*http.Request) any { return common.Hash(k.Now().keys.nodes) }))
	mux.HandleFunc("GET "+AdminsPath, serving(k.listAdmins))
	return k
}

func serving(reply func(*http.Request) any) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		_ = json.NewEncoder(w).Encode(reply(r)) // The asker notices a short body.
	}
}

// Now returns what is in force, as of all that the validator has applied. It is the same pointer until that changes.
func (k *Keeper) Now() *InForce {
	k.mu.Lock()
	defer k.mu.Unlock()
	snapshot, next := k.Replica.Load(), basis{known: true}
	if k.caughtUp {
		_, next.changes = snapshot.Settings()
		next.stage = stage{snapshot.Network(), snapshot.HasVoter(k.Config.Name), snapshot.Confirmation() != nil}
	}
	last := k.inForce.Load()
	if next == k.basis {
		return last
	}
	if k.caughtUp {
		k.memory = k.memory.in(snapshot.State)
		k.remember(LoggedIn(snapshot.State), next.stage)
	}
	now := resolve(k.file, k.memory.Settings, k.keys, next.stage)
	if !now.agreed.AdminsChosen && next.voter {
		now.Credentials = slices.DeleteFunc(now.Credentials, func(c Credential) bool { return slices.Contains(k.outvoted, c) })
	}
	if k.caughtUp && k.memory.File == nil {
		k.memory.File = now.fileSays()
	}
	now.offer = sync.OnceValue(func() offer { return offerOf(now, k.Config) })
	k.basis = next
	k.inForce.Store(now)
	if last == nil || !slices.Equal(last.Credentials, now.Credentials) {
		k.OnCredentials(now.Credentials)
	}
	k.Changed.Send()
	k.unnoted.Send()
	k.unoffered.Send()
	return now
}

func (k *Keeper) remember(logged safety.Settings, at stage) {
	remembered := k.memory.Settings
	if !at.voter { // A reader could not propose the rest again, and would differ from the voters for good.
		remembered = safety.Settings{Revoked: remembered.Revoked}
	}
	next := merge(logged, remembered)
	if next.ChosenAtMS != k.memory.Settings.ChosenAtMS || next.ChosenAtMS == 0 {
		k.memory.File = nil
	}
	k.memory.Settings = next
}

func (k *Keeper) change(do func()) *InForce {
	k.mu.Lock()
	do()
	k.basis = basis{}
	k.mu.Unlock()
	return k.Now()
}

// CaughtUp says that the validator has caught up with the log. A reader first tries to get the key to the nodes.
func (k *Keeper) CaughtUp(ctx context.Context) *InForce {
	k.fetchKey(ctx, k.change(func() { k.caughtUp = true }))
	return k.Now()
}

// Reread takes the validator's configuration as it is now, and reads its secrets again.
func (k *Keeper) Reread(cfg config.Config) {
	last := k.inForce.Load().file
	if file := Read(cfg, last); !reflect.DeepEqual(file, last) {
		k.change(func() { k.file = file })
	}
}

// Run keeps the validator's notes, and has a voter offer its file, until ctx ends.
func (k *Keeper) Run(ctx context.Context) {
	var apart sync.WaitGroup // A slow disk must not delay a revocation, nor a slow peer its note.
	defer apart.Wait()
	apart.Go(func() { k.keepNoting(ctx) })
	k.keepOffering(ctx)
}

func (k *Keeper) keepNoting(ctx context.Context) {
	var noted memory
	hadNote := !recall(k.Config).Settings.Equal(safety.Settings{})
	for ended := false; !ended; {
		select {
		case <-k.unnoted:
		case <-ctx.Done():
			ended = true
		}
		k.mu.Lock()
		next, caughtUp := k.memory, k.caughtUp
		k.mu.Unlock()
		if !caughtUp || (next.Settings.Equal(safety.Settings{Origin: next.Settings.Origin}) && !hadNote) {
			continue
		}
		if isNews := !next.Settings.Equal(noted.Settings) || !maps.Equal(next.File, noted.File); isNews && next.drill == 0 {
			if err := k.note(next); err == nil {
				noted = next
			} else if sleep.For(ctx, retryPace) {
				k.unnoted.Send() // The status says if a folder cannot be written.
			}
		}
		k.renewSecretFile(k.inForce.Load())
	}
}

func (k *Keeper) note(m memory) (err error) {
	for _, file := range notes.Of(k.Config).Settings() {
		err = errors.Join(err, file.Replace(m))
	}
	return err
}

// renewSecretFile replaces an admin secret that has been rotated out, so that commands on this machine go on working.
func (k *Keeper) renewSecretFile(now *InForce) {
	cfg := &now.file.Config
	own, err := cfg.MainAdmin().ReadSecret()
	present, known := named(now.agreedCredentials(), cfg.MainAdmin().Name)
	if err != nil || !known || cfg.JWTSecret != "" || !slices.Contains(now.agreed.Revoked, Credential{Secret: own}.hash()) {
		return
	}
	if config.ReplaceFile(cfg.JWTSecretFile, fmt.Appendf(nil, "%x\n", present.Secret)) == nil { // Or the status says so.
		k.Logger.Info("the admin secret has been rotated, and its file has the new one", "file", cfg.JWTSecretFile)
	}
}

// fetchKey asks the voters for the key to the nodes, if the validator lacks it.
func (k *Keeper) fetchKey(ctx context.Context, now *InForce) {
	if !now.lacksKey() {
		return
	}
	replies := askEach[common.Hash](ctx, k, k.voters(), keyPath)
	for _, reply := range replies {
		if got := key(reply.said); got.name() == now.agreed.Key {
			k.change(func() { k.keys = Keys{nodes: got} })
			return
		}
	}
}

func (f *InForce) lacksKey() bool {
	return f.agreed.Key != common.Hash{} && f.agreed.Key != f.keys.nodes.name()
}

// voters goes by the configuration while the log names none.
func (k *Keeper) voters() []raftlog.Member {
	voters := slices.DeleteFunc(k.Members(), func(m raftlog.Member) bool { return !m.Voter })
	if len(voters) == 0 {
		for _, voter := range k.inForce.Load().file.Config.Voters {
			voters = append(voters, raftlog.Member{Name: voter.Name, Peer: voter.Peer, Voter: true})
		}
	}
	return voters
}

type reply[T any] struct {
	raftlog.Member
	said T
}

// askEach returns the replies of those of some members that answer, this validator aside.
func askEach[T any](ctx context.Context, k *Keeper, members []raftlog.Member, path string) []reply[T] {
	replies := make([]reply[T], len(members))
	var asking sync.WaitGroup
	for i, member := range members {
		asking.Go(func() {
			if member.Name != k.Config.Name && k.Peers.Ask(ctx, member.Peer, path, &replies[i].said) == nil {
				replies[i].Member = member
			}
		})
	}
	asking.Wait()
	return slices.DeleteFunc(replies, func(r reply[T]) bool { return r.Name == "" })
}

// Seed returns the configuration with all that is in force, secrets included, for a new validator's file.
func (k *Keeper) Seed() config.Config {
	now := k.Now()
	cfg := now.file.Config
	cfg.Network, cfg.AbandonAfter, cfg.Admins = now.Network, now.AbandonAfter, nil
	cfg.Network.Chains = slices.Clone(cfg.Network.Chains)
	for _, chain := range cfg.Network.All() {
		*chain = chain.With(now.shared(*chain))
	}
	if limits, agreed := k.Replica.Load().AutoHalt(); agreed {
		cfg.AutoHalt = fileLimits(limits)
	}
	credentials := now.agreedCredentials()
	if !now.agreed.AdminsChosen && len(credentials) == 0 {
		credentials = now.Credentials
	}
	for _, c := range credentials {
		if c.Name == cfg.MainAdmin().Name {
			cfg.JWTSecret = config.SecretOf(c.Secret)
		} else {
			cfg.Admins = append(cfg.Admins, config.Admin{Name: c.Name, Role: c.Role, Secret: config.SecretOf(c.Secret)})
		}
	}
	return cfg
}

// AbandonAfter returns the abandon_after in force.
func (k *Keeper) AbandonAfter() time.Duration { return k.inForce.Load().AbandonAfter }
