package provision

import (
	"crypto"
	"crypto/x509"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/config"
)

const archiveCredentialsFile = "archive-credentials"

// Folder is the files of a member that joins with a token, by name. Its key is not among them, as that never leaves its machine.
type Folder map[string][]byte

// folderFiles are the names that a [Folder] may have. The configuration is last, as it shows that the rest are written.
var folderFiles = []string{
	caFile, certFile, caKeyFile, config.DefaultSecretFile, config.DefaultTakeoverSecretFile, archiveCredentialsFile, configFile,
}

var hostName = regexp.MustCompile(`^[A-Za-z0-9_]([A-Za-z0-9._-]{0,251}[A-Za-z0-9])?$`)

// CheckHost refuses what a certificate cannot name.
func CheckHost(host string) error {
	if ip := net.ParseIP(host); (ip == nil && !hostName.MatchString(host)) || ip.IsUnspecified() {
		return fmt.Errorf("%.64q is no host: give the address or the name at which the others reach that machine, with no port", host)
	}
	return nil
}

// FolderFor returns the folder of a new member that has a key. like is the configuration in force at a voter, with
// the other voters that the member is to know. taken has the peer addresses that are in use.
func (a *Authority) FolderFor(m Member, key crypto.PublicKey, like config.Config, taken map[string]bool) (Folder, error) {
	p := freePlace(m, taken)
	own := p.configure(like)
	// The new machine has an environment of its own, but none of this one's files.
	own.References = maps.Clone(like.References)
	maps.DeleteFunc(own.References, func(_, written string) bool { return strings.Contains(written, "${file:") })
	der, err := a.sign(memberCertificate(m), key)
	folder, failures := Folder{certFile: certificatePEM(der)}, []error{CheckHost(m.Host), err}
	add := func(name, path string) (err error) {
		folder[name], err = os.ReadFile(path)
		return err
	}
	failures = append(failures, add(caFile, a.certPath))
	if like.Archive != nil && like.Archive.CredentialsFile != "" {
		own.Archive = new(*like.Archive)
		own.Archive.CredentialsFile = archiveCredentialsFile
		failures = append(failures, add(archiveCredentialsFile, like.Archive.CredentialsFile))
	}
	if m.Voter {
		own.Voters = append(slices.Clip(own.Voters), p.voter())
		failures = append(failures, add(caKeyFile, a.keyPath), folder.addSecrets(own, like))
	}
	if err := errors.Join(failures...); err != nil {
		return nil, err
	}
	if folder[configFile], err = own.Marshal(); err != nil {
		return nil, err
	}
	_, err = config.Parse(folder[configFile], filepath.Dir(a.certPath))
	return folder, err
}

// addSecrets gives a voter the admin credentials and the takeover secret of another.
func (f Folder) addSecrets(own *config.Config, like config.Config) error {
	main, err := like.MainAdmin().ReadSecret()
	if err != nil {
		return err
	}
	f[config.DefaultSecretFile] = []byte(hex.EncodeToString(main[:]) + "\n")
	for _, admin := range like.Admins {
		if secret, err := admin.ReadSecret(); err == nil { // One that cannot be read lets nobody in here either.
			own.Admins = append(own.Admins, config.Admin{Name: admin.Name, Role: admin.Role, Secret: config.Secret(hex.EncodeToString(secret[:]))})
		}
	}
	takeover, err := os.ReadFile(like.TakeoverSecretFile)
	if err == nil {
		f[config.DefaultTakeoverSecretFile] = takeover
	} else if !errors.Is(err, fs.ErrNotExist) { // Release de916af3 wrote none.
		return err
	}
	return nil
}

// Write puts the files in dir, in place of any that an interrupted call has left.
func (f Folder) Write(dir string) error {
	for _, name := range folderFiles {
		path, err := filepath.Join(dir, name), error(nil)
		if content, given := f[name]; given {
			err = durable.ReplaceWith(path, content)
		} else if err = os.Remove(path); errors.Is(err, fs.ErrNotExist) {
			err = nil
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// MemberFileIn names a validator's file or folder that is in dir, if there is one.
func MemberFileIn(dir string) string {
	for _, name := range slices.Backward(append([]string{keyFile, "data", configFile + ".memory"}, folderFiles...)) {
		if _, err := os.Lstat(filepath.Join(dir, name)); err == nil {
			return name
		}
	}
	return ""
}

// KeyIn returns the member's key in dir. If there is none, it first makes one.
func KeyIn(dir string) (crypto.Signer, error) {
	path := filepath.Join(dir, keyFile)
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		key, text, err := newKey()
		if err != nil {
			return nil, err
		}
		return key, durable.ReplaceWith(path, text) // A kill leaves no half of it.
	}
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(text); block != nil {
		key, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if signer, isKey := key.(crypto.Signer); isKey {
			return signer, nil
		}
	}
	return nil, fmt.Errorf("%s holds no key", path)
}
