package trust

import (
	"crypto/x509"
	"net/url"
	"slices"
	"strconv"
)

// Clusters may share keys, as a pilot may with the one in service. So a person's certificate names the cluster that enrolled
// it, and counts in no other. A restore keeps the cluster's name. Devices have their own ways of changing cluster.

const clusterScheme = "roadside-cluster"

func clusterURI(cluster uint64) *url.URL {
	return &url.URL{Scheme: clusterScheme, Opaque: strconv.FormatUint(cluster, 16)}
}

// NameCluster has a person's certificate name a cluster, once it is issued or renewed.
func NameCluster(cert *x509.Certificate, role Role, cluster uint64) {
	if role.IsStaff() {
		cert.URIs = []*url.URL{clusterURI(cluster)}
	}
}

// clusterNamedBy leaves out whatever else a certificate's sender has written.
func clusterNamedBy(cert *x509.Certificate) []*url.URL {
	return slices.DeleteFunc(slices.Clone(cert.URIs), func(named *url.URL) bool { return named.Scheme != clusterScheme })
}

// IsForeign reports a certificate that names another cluster. Those made from the keys' files name none, and nor do
// release 6's. A cluster of 0 is not known yet.
func IsForeign(cert *x509.Certificate, cluster uint64) bool {
	return cluster != 0 && slices.ContainsFunc(clusterNamedBy(cert), func(named *url.URL) bool { return *named != *clusterURI(cluster) })
}
