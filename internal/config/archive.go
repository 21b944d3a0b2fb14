package config

import (
	"errors"
	"net/url"
	"strings"
)

// Archive is a bucket on an S3-compatible store, which holds the log index's old history.
// Give every validator of a cluster the same one.
type Archive struct {
	// URL is s3://BUCKET or s3://BUCKET/PREFIX.
	URL string `yaml:"url"`
	// Endpoint is the store's http or https URL. The default is $AWS_ENDPOINT_URL_S3, $AWS_ENDPOINT_URL, or Amazon's.
	Endpoint string `yaml:"endpoint,omitempty"`
	// Region is $AWS_REGION by default, or else the store is asked.
	Region string `yaml:"region,omitempty"`
	// CredentialsFile has the format of ~/.aws/credentials. Without it, credentials come
	// from the environment, from that file, or from the machine's role, in that order.
	CredentialsFile string `yaml:"credentials_file,omitempty"`
	// CacheMB bounds what a validator keeps of the archive in memory. The default is 64.
	CacheMB int64 `yaml:"cache_mb,omitempty"`
	// ReadsPerSecond bounds the reads for anonymous checks, and so the bill that a flood can run up. Checks with keys share twice as many. The default is 5,000.
	ReadsPerSecond float64 `yaml:"reads_per_second,omitempty"`
	// BackfillCores bounds the processor time that a validator spends on filling the archive. The default is 1.
	BackfillCores float64 `yaml:"backfill_cores,omitempty"`
}

// Place returns the bucket's name, and the prefix of the objects in it.
func (a *Archive) Place() (bucket, prefix string) {
	u, err := url.Parse(a.URL)
	if err != nil {
		return "", ""
	}
	if prefix = strings.Trim(u.Path, "/"); prefix != "" {
		prefix += "/"
	}
	return u.Host, prefix
}

// Check says what is wrong with the settings. It does not contact the store.
func (a *Archive) Check() error {
	var p problems
	p.archive(a)
	return errors.Join(p...)
}

func (p *problems) archive(a *Archive) {
	if a == nil {
		return
	}
	p.url("archive.url", a.URL, "s3")
	if a.Endpoint != "" {
		p.url("archive.endpoint", a.Endpoint, "http", "https")
	}
	p.require(a.CacheMB >= 0 && a.ReadsPerSecond >= 0 && a.BackfillCores >= 0, "archive", "no limit may be negative")
}
