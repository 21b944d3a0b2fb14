package provision

import (
	"crypto"
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"net"
	"path/filepath"
	"time"

	"github.com/meridian-network/belay/internal/base/durable"
	"github.com/meridian-network/belay/internal/config"
)

const (
	caFile, caKeyFile = "ca.pem", "ca-key.pem"
	certFile, keyFile = "cert.pem", "key.pem"

	authorityYears, memberYears = 10, 2
)

// WriteSecret creates a file with a new JWT secret. It never replaces one.
func WriteSecret(path string) error { return durable.Create(path, newSecret()) }

// ReplaceSecret puts a new secret in the place of one, in one step.
func ReplaceSecret(path string) error { return config.ReplaceFile(path, newSecret()) }

func newSecret() []byte {
	var secret [32]byte
	_, _ = rand.Read(secret[:]) // it cannot fail
	return []byte(hex.EncodeToString(secret[:]) + "\n")
}

func writeAuthority(dir, cluster string) error {
	template := certificate(cluster+" authority", authorityYears)
	template.IsCA, template.MaxPathLenZero, template.KeyUsage = true, true, x509.KeyUsageCertSign
	return issue(template, nil, filepath.Join(dir, caFile), filepath.Join(dir, caKeyFile))
}

// writeCertificate gives a member one certificate, for both ends of a connection.
func writeCertificate(clusterDir, memberDir string, m Member) error {
	authority, err := tls.LoadX509KeyPair(filepath.Join(clusterDir, caFile), filepath.Join(clusterDir, caKeyFile))
	if err != nil {
		return err
	}
	template := certificate(m.Name, memberYears)
	template.KeyUsage = x509.KeyUsageDigitalSignature
	template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	if ip := net.ParseIP(m.Host); ip != nil {
		template.IPAddresses = []net.IP{ip}
	} else {
		template.DNSNames = []string{m.Host}
	}
	return issue(template, &authority, filepath.Join(memberDir, certFile), filepath.Join(memberDir, keyFile))
}

func certificate(name string, years int) *x509.Certificate {
	const clockError = 24 * time.Hour
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: time.Now().Add(-clockError), NotAfter: time.Now().AddDate(years, 0, 0),
		BasicConstraintsValid: true,
	}
}

// issue writes a new key, and a certificate for it. With no authority, it signs its own.
func issue(template *x509.Certificate, authority *tls.Certificate, certPath, keyPath string) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	parent, signer := template, crypto.PrivateKey(key)
	if authority != nil {
		parent, signer = authority.Leaf, authority.PrivateKey
	}
	certDER, err := x509.CreateCertificate(rand.Reader, template, parent, key.Public(), signer)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	if err := durable.Create(keyPath, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER})); err != nil {
		return err
	}
	return durable.Create(certPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}))
}
