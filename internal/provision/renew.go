package provision

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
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
func Renew(dir string, members []*config.Config) (renewals []Renewal, err error) {
	if len(members) == 0 {
		if members, err = loadMembers(dir); err != nil {
			return nil, err
		}
		if name := unknownVoter(members); name != "" {
			return nil, fmt.Errorf("nothing was renewed, as %s has neither the folder of %s nor a record of it: %s, or name the configurations to renew", dir, name, copyBack(dir))
		}
	}
	authority, err := tls.LoadX509KeyPair(filepath.Join(dir, caFile), filepath.Join(dir, caKeyFile))
	if err != nil {
		return nil, fmt.Errorf("%w; give the folder that `belay init` made", err)
	}
	if authority.Leaf.NotAfter.Before(time.Now().AddDate(memberYears, 0, 0)) {
		if authority.Leaf, err = extend(authority.Leaf, authorityYears, authority); err == nil {
			err = replaceCertificate(filepath.Join(dir, caFile), authority.Leaf)
		}
		if err != nil {
			return nil, err
		}
	}
	for _, member := range members {
		renewal, err := renewMember(member, authority)
		if err != nil {
			return renewals, fmt.Errorf("%s: %w", member.Name, err)
		}
		renewals = append(renewals, renewal)
	}
	return renewals, nil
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

func renewMember(member *config.Config, authority tls.Certificate) (r Renewal, err error) {
	if member.TLS == nil {
		return r, errors.New("its configuration has no tls section")
	}
	old, err := readCertificate(member.TLS.CertFile)
	if err != nil {
		return r, err
	}
	// Whoever holds a member's folder must not be able to have another's name, or an authority's powers, signed.
	if err := old.CheckSignatureFrom(authority.Leaf); err != nil || old.IsCA || old.Subject.CommonName != member.Name {
		return r, fmt.Errorf("%s is not a certificate that this authority gave it", member.TLS.CertFile)
	}
	fresh, err := extend(old, memberYears, authority)
	if err != nil {
		return r, err
	}
	r = Renewal{Name: member.Name, Expires: fresh.NotAfter, Files: []string{member.TLS.CertFile}}
	if known, err := readCertificate(member.TLS.CAFile); err != nil || !known.Equal(authority.Leaf) {
		if err := replaceCertificate(member.TLS.CAFile, authority.Leaf); err != nil {
			return r, err
		}
		r.Files = append(r.Files, member.TLS.CAFile)
	}
	return r, replaceCertificate(member.TLS.CertFile, fresh)
}

// extend returns a certificate that is like another, but lasts some years from now.
func extend(old *x509.Certificate, years int, authority tls.Certificate) (*x509.Certificate, error) {
	template, dates := *old, certificate("", years)
	template.SerialNumber, template.NotBefore, template.NotAfter = nil, dates.NotBefore, dates.NotAfter
	der, err := x509.CreateCertificate(rand.Reader, &template, authority.Leaf, old.PublicKey, authority.PrivateKey)
	if err != nil {
		return nil, err
	}
	return x509.ParseCertificate(der)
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
