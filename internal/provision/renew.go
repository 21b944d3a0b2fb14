package provision

import (
	"bytes"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/config"
)

// Renewal is a member's new certificate.
type Renewal struct {
	Name    string    `json:"name"`
	Expires time.Time `json:"expires"`
	// Files are those that changed, and that the member's machine needs.
	Files []string `json:"files"`
}

// Renew gives members new certificates from the authority in dir. With no members given, it
// renews all that dir knows. Their keys stay, so nothing secret needs to be copied.
// If the authority would expire before a new certificate, its own is renewed too, likewise.
// One member's failure stops no other's renewal: after a reissue, dir may have members of two authorities.
func Renew(dir string, members []*config.Config) (renewals []Renewal, err error) {
	if len(members) == 0 {
		members = reissuedMembers(dir)
	}
	if len(members) == 0 {
		if members, err = loadMembers(dir); err != nil {
			return nil, err
		}
		if name := unknownVoter(members); name != "" {
			return nil, fmt.Errorf("nothing was renewed, as %s has neither the folder of %s nor a record of it: %s, or name the configurations to renew", dir, name, copyBack(dir))
		}
	}
	authority, err := authorityIn(dir)
	if err != nil {
		return nil, fmt.Errorf("%w; give the folder that `belay init` made", err)
	}
	for _, member := range members {
		if renewal, failure := renewMember(member, authority); failure == nil {
			renewals = append(renewals, renewal)
		} else {
			err = errors.Join(err, fmt.Errorf("%s: %w", member.Name, failure))
		}
	}
	return renewals, err
}

// reissuedMembers returns those of a folder that [Reissue] has made, and none for any other. It has no configurations.
func reissuedMembers(dir string) (members []*config.Config) {
	certificates, _ := filepath.Glob(filepath.Join(dir, "*", certFile)) // Whoever finds none goes on to say so.
	for _, path := range certificates {
		folder := filepath.Dir(path)
		if _, err := os.Stat(filepath.Join(folder, configFile)); !errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		members = append(members, &config.Config{
			Name: filepath.Base(folder), TLS: &config.TLS{CertFile: path, CAFile: filepath.Join(folder, caFile)},
		})
	}
	return members
}

// unknownVoter returns a voter that the newest configuration lists, and that is not among the members, if there is one.
func unknownVoter(members []*config.Config) string {
	for _, voter := range members[len(members)-1].Voters {
		if !slices.ContainsFunc(members, func(m *config.Config) bool { return m.Name == voter.Name }) {
			return voter.Name
		}
	}
	return ""
}

func renewMember(member *config.Config, authority *Authority) (r Renewal, err error) {
	if member.TLS == nil {
		return r, errors.New("its configuration has no tls section")
	}
	old, err := readCertificate(member.TLS.CertFile)
	if err != nil {
		return r, err
	}
	// Whoever holds a member's folder must not be able to have another's name signed.
	if !authority.issued(old) || old.Subject.CommonName != member.Name {
		return r, fmt.Errorf("%s is not a certificate that this authority gave it. After `belay certs reissue`, give the folder that it made", member.TLS.CertFile)
	}
	renewed, err := authority.Renew(old)
	if err != nil {
		return r, err
	}
	fresh, changed, err := renewed.write(*member.TLS)
	if err != nil {
		return r, err
	}
	return Renewal{Name: member.Name, Expires: fresh.NotAfter, Files: changed}, nil
}

// Renewed is a member's new certificate, and its authority's, in DER.
type Renewed struct{ Member, Authority []byte }

// issued reports whether a certificate is a member's, and this authority's work.
func (a *Authority) issued(c *x509.Certificate) bool {
	return c.CheckSignatureFrom(a.pair.Leaf) == nil && !c.IsCA
}

// Renew returns a member's certificate with later dates. If the authority's own would end first, it renews that in its file too.
func (a *Authority) Renew(old *x509.Certificate) (r Renewed, err error) {
	if !a.issued(old) {
		return r, errors.New("another authority gave that certificate")
	}
	if a.pair.Leaf.NotAfter.Before(time.Now().AddDate(memberYears, 0, 0)) {
		der, err := a.extend(a.pair.Leaf, authorityYears)
		if err == nil {
			a.pair.Leaf, err = x509.ParseCertificate(der)
		}
		if err == nil {
			err = replaceCertificate(a.certPath, a.pair.Leaf)
		}
		if err != nil {
			return r, err
		}
	}
	der, err := a.extend(old, memberYears)
	return Renewed{der, a.pair.Leaf.Raw}, err
}

// extend returns a certificate that is like another, but lasts some years from now.
func (a *Authority) extend(old *x509.Certificate, years int) ([]byte, error) {
	template, dates := *old, certificate("", years)
	template.SerialNumber, template.NotBefore, template.NotAfter = nil, dates.NotBefore, dates.NotAfter
	return a.sign(&template, old.PublicKey)
}

// Install puts what a peer has sent in a member's files, if it only extends their dates, and is in force by this machine's clock.
func (r Renewed) Install(files config.TLS) error {
	old, oldErr := readCertificate(files.CertFile)
	known, knownErr := readCertificate(files.CAFile)
	fresh, freshErr := x509.ParseCertificate(r.Member)
	authority, authorityErr := x509.ParseCertificate(r.Authority)
	if err := errors.Join(oldErr, knownErr, freshErr, authorityErr); err != nil {
		return err
	}
	extends := func(c, old *x509.Certificate) bool {
		sameHolder := bytes.Equal(c.RawSubjectPublicKeyInfo, old.RawSubjectPublicKeyInfo) && bytes.Equal(c.RawSubject, old.RawSubject)
		return sameHolder && c.CheckSignatureFrom(known) == nil && c.NotBefore.Before(time.Now())
	}
	if !extends(fresh, old) || !extends(authority, known) || fresh.NotAfter.Before(old.NotAfter) {
		return errors.New("what it sent does not extend this validator's certificate; compare their clocks")
	}
	if authority.NotAfter.Before(known.NotAfter) { // Another voter has renewed it already.
		r.Authority = known.Raw
	}
	_, _, err := r.write(files)
	return err
}

// write returns the member's certificate, and the files that have changed.
func (r Renewed) write(files config.TLS) (fresh *x509.Certificate, changed []string, err error) {
	fresh, freshErr := x509.ParseCertificate(r.Member)
	authority, authorityErr := x509.ParseCertificate(r.Authority)
	if err := errors.Join(freshErr, authorityErr); err != nil {
		return nil, nil, err
	}
	changed = []string{files.CertFile}
	if known, err := readCertificate(files.CAFile); err != nil || !known.Equal(authority) {
		if err := replaceCertificate(files.CAFile, authority); err != nil {
			return nil, nil, err
		}
		changed = append(changed, files.CAFile)
	}
	return fresh, changed, replaceCertificate(files.CertFile, fresh)
}

func readCertificate(path string) (*x509.Certificate, error) {
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(text)
	if block == nil {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return x509.ParseCertificate(block.Bytes)
}

// replaceCertificate writes a file all at once, as a running validator may read it. It is no secret,
// and is left readable by all, since the validator may run as another user than this command.
func replaceCertificate(path string, c *x509.Certificate) error {
	return durable.Replace(path, func(draft *os.File) error {
		return errors.Join(pem.Encode(draft, &pem.Block{Type: "CERTIFICATE", Bytes: c.Raw}), draft.Chmod(0o644))
	})
}
