package join

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/provision"
)

// markFile has the hash of the token with which a folder was begun. It tells an interrupted join from another validator's folder.
const markFile = ".join"

// SetUp makes dir a validator's folder, and returns the path of its configuration.
// If it is interrupted, the same call finishes it. Once it has finished, the same call does nothing.
func SetUp(ctx context.Context, dir string, token Token) (configPath string, err error) {
	configPath = provision.ConfigPath(dir, "")
	sum := sha256.Sum256([]byte(token.Text()))
	mark, markPath := hex.EncodeToString(sum[:]), filepath.Join(dir, markFile)
	found, err := os.ReadFile(markPath)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return "", err
	}
	_, unfinished := os.Stat(configPath)
	switch taken := provision.MemberFileIn(dir); {
	case unfinished == nil && string(found) == mark:
		return configPath, nil
	case unfinished == nil, found == nil && taken != "":
		return "", fmt.Errorf("%s is a validator's folder already, as it has %s; give an empty one. The token is not spent", dir, taken)
	}
	if err := durable.MkdirAll(dir); err != nil {
		return "", err
	}
	if err := durable.ReplaceWith(markPath, []byte(mark)); err != nil {
		return "", err
	}
	key, err := provision.KeyIn(dir) // It is on disk before the token is bound to it.
	if err != nil {
		return "", err
	}
	folder, err := Redeem(ctx, token, key)
	if err != nil {
		return "", err
	}
	return configPath, folder.Write(dir)
}
