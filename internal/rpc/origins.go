package rpc

import (
	"net/netip"
	"net/url"
	"slices"
	"strings"
)

// Sites says which web pages may make a browser call a validator, as geth's --http.vhosts and
// --http.corsdomain do. In either list, "*" allows all.
type Sites struct {
	// Hosts are the names by which the validator is called, beside localhost and any IP address. A page
	// could otherwise point a name of its own at a validator on a private network, and read the replies.
	Hosts []string
	// Origins are the sites, such as https://app.example, whose pages may call it, beside its own.
	Origins []string
}

// refuse says why a request with those headers is forbidden, or is empty.
func (s Sites) refuse(host, origin string) string {
	name := (&url.URL{Host: host}).Hostname()
	if _, err := netip.ParseAddr(name); err != nil && name != "" && name != "localhost" && !allows(s.Hosts, name) {
		return "this validator is not known by that name: use its address, or add the name to listen.hosts"
	}
	if _, site, _ := strings.Cut(origin, "://"); origin != "" && !strings.EqualFold(site, host) && !allows(s.Origins, origin) {
		return "pages of that site may not call this validator: add it to listen.origins"
	}
	return ""
}

func allows(list []string, name string) bool {
	return slices.ContainsFunc(list, func(entry string) bool { return entry == "*" || strings.EqualFold(entry, name) })
}
