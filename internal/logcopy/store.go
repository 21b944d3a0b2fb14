// Package logcopy keeps a copy of the agreed log in the object store, and finds the latest one for a restore.
//
// Each voter writes what is agreed, whether or not the others do. Agreed entries are the same everywhere, so any
// voter's objects continue any other's. Under agreed-log/CLUSTER/ there are:
//
//	notices/FROM-LATEST               empty; the notices after FROM have reached LATEST
//	chains/KEY/CHAIN                  empty; the chain may have been added
//	skips/HISTORY                     empty; a later history may have begun without one of the voters
//	given-up/KEY/RESTORE              a confirmation has given that cluster up
//	KEY/RESTORE/HISTORY/0-LAST        the whole log, up to the entry LAST
//	KEY/RESTORE/HISTORY/AFTER-LAST    a tail: the entries after AFTER, up to LAST
//	KEY/RESTORE/replaces              where the other copies ended when that restore took over
//
// KEY is a hash of the cluster's secret key, RESTORE is its notice base, and HISTORY is the log's. So a drill, or a
// cluster that was given up, writes and deletes only in a folder of its own. See journal/log-copy.md.
package logcopy

import (
	"bytes"
	"cmp"
	"context"
	"crypto/aes"
	"crypto/cipher"
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"

	"github.com/ethereum/go-ethereum/rlp"

	"github.com/meridian-network/belay/internal/base/format"
	"github.com/meridian-network/belay/internal/base/sleep"
	"github.com/meridian-network/belay/internal/bucket"
	"github.com/meridian-network/belay/internal/config"
)

// The log has secrets, and a restore believes it. So an object is encrypted, and bound to its name.
//
//	┌─────────────┬────────────┬────────────────────────────┬──────────┐
//	│ version (1) │ nonce (12) │ RLP, under AES-256-GCM ... │ tag (16) │
//	└─────────────┴────────────┴────────────────────────────┴──────────┘
const objectVersion = 1

const (
	// A write or a delete may take requestTimeout, and a second more for each minBytesPerSecond.
	requestTimeout    = 5 * time.Second
	minBytesPerSecond = 1 << 20
	readTimeout       = 10 * time.Minute
	// A listing may take listTimeout for each name, as many pages can be empty. Old objects are deleted only after a
	// listing, so a limit on the whole of it, once passed, would never be met again. Each page must begin within a minute.
	listTimeout = 10 * time.Minute
	// A read or a listing that fails is sent again, until retryTime after it was first sent.
	retryTime, retryPace = 5 * time.Second, 250 * time.Millisecond
	silentAfter          = 2 * requestTimeout
	// maxListed is about what three voters write in a week.
	maxListed = 4 << 20
)

var errDamaged = errors.New("the object is damaged")

// Store is one cluster's part of an object store.
type Store struct {
	// Signer, unless nil, is the key by which to judge [Found.Unsigned].
	Signer ed25519.PublicKey

	bucket *bucket.Bucket
	root   string
	judge  Judge
	// listTimeout is the constant, except in tests.
	listTimeout time.Duration
}

// Open returns a store without contacting it.
func Open(archive *config.Archive, cluster string, judge Judge) (*Store, error) {
	b, err := bucket.Open(archive)
	if err != nil {
		return nil, fmt.Errorf("opening the archive: %w", err)
	}
	return &Store{bucket: b, root: "agreed-log/" + cluster, judge: judge, listTimeout: listTimeout}, nil
}

// Close closes the connections that are not in use.
func (s *Store) Close() { s.bucket.Close() }

// Reach fails if the store leaves the smallest of reads unanswered. A listing cannot show that, as it may rightly take long.
func (s *Store) Reach(ctx context.Context) error {
	ctx, cancel := context.WithTimeoutCause(ctx, silentAfter, fmt.Errorf("the store has not answered in %v", silentAfter))
	defer cancel()
	_, _ = s.bucket.Get(ctx, s.root+"/nothing") // A refusal is left to the requests that follow, which try again.
	return context.Cause(ctx)
}

func (s *Store) put(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout+time.Duration(len(data)/minBytesPerSecond)*time.Second)
	defer cancel()
	return s.bucket.Put(ctx, s.root+"/"+name, bytes.NewReader(data), int64(len(data)))
}

func (s *Store) delete(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	return s.bucket.Delete(ctx, s.root+"/"+name)
}

// retried outlasts a store that is busy for a moment.
func retried[T any](ctx context.Context, request func(context.Context, string) (T, error), name string) (T, error) {
	for began := time.Now(); ; {
		reply, err := request(ctx, name)
		if err == nil || time.Since(began) >= retryTime || !sleep.For(ctx, retryPace) {
			return reply, err
		}
	}
}

func (s *Store) list(ctx context.Context, folder string) ([]string, error) {
	return retried(ctx, s.listOnce, folder)
}

func (s *Store) listOnce(ctx context.Context, folder string) (names []string, _ error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	stalled := time.AfterFunc(s.listTimeout, func() { cancel(context.DeadlineExceeded) })
	defer stalled.Stop()
	for name, err := range s.bucket.List(ctx, s.root+"/"+folder) {
		if err != nil {
			return nil, cmp.Or(context.Cause(ctx), err)
		} else if len(names) == maxListed {
			return nil, fmt.Errorf("%s has over %d objects", folder, maxListed)
		}
		names = append(names, name)
		stalled.Reset(s.listTimeout)
	}
	return names, nil
}

// folder has the objects that one secret key can read.
type folder struct {
	store  *Store
	name   string
	cipher cipher.AEAD
}

func (s *Store) folderOf(key [32]byte) *folder {
	const keyBytes, nameBytes = 32, 8
	derived := must(hkdf.Key(sha256.New, key[:], nil, "belay: the copy of the agreed log", keyBytes+nameBytes))
	block := must(aes.NewCipher(derived[:keyBytes]))
	return &folder{s, fmt.Sprintf("key-%x", derived[keyBytes:]), must(cipher.NewGCMWithRandomNonce(block))}
}

// must is for errors that only a bug in this package can cause.
func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func (f *folder) write(ctx context.Context, name string, value any) error {
	data := f.cipher.Seal([]byte{objectVersion}, nil, must(rlp.EncodeToBytes(value)), []byte(name))
	return f.store.put(ctx, f.name+"/"+name, data)
}

func (f *folder) read(ctx context.Context, name string, into any) error {
	ctx, cancel := context.WithTimeout(ctx, readTimeout)
	defer cancel()
	data, err := retried(ctx, f.store.bucket.Get, f.store.root+"/"+f.name+"/"+name)
	switch {
	case err != nil:
		return err
	case len(data) == 0:
		return errDamaged
	case data[0] > objectVersion: // Nothing authenticates that byte, but a later release marks the store first.
		return cmp.Or(f.store.bucket.ReadFormat(ctx), errDamaged)
	}
	plain, err := f.cipher.Open(nil, nil, data[1:], []byte(name))
	if err != nil {
		return errDamaged
	}
	if err := rlp.DecodeBytes(plain, into); err != nil { // It is as it was written.
		return fmt.Errorf("%w: the object %s has unknown fields: %w", format.ErrLater, name, err)
	}
	return nil
}
