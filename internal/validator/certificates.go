package validator

import (
	"crypto/tls"
	"time"

	"github.com/meridian-network/belay/api"
	"github.com/meridian-network/belay/internal/diagnosis"
)

// reportCertificates adds the troubles of the peers' certificate, and of listen.tls unless public is nil.
func (v *Validator) reportCertificates(public *tls.Config) {
	v.reportTroubles(func() (all []api.Trouble) {
		if err := v.transport.CertificateProblem(); err != nil {
			all = append(all, diagnosis.BadCertificate(err))
		}
		if public == nil {
			return all
		}
		if shown, err := public.GetCertificate(nil); err == nil {
			all = append(all, diagnosis.PublicCertificate(time.Now(), shown.Leaf.NotBefore, shown.Leaf.NotAfter)...)
		}
		return all
	})
}
