// Package nodefile names the files by which a folder is known for an origin node's.
package nodefile

const (
	// Etcd is the folder of a node's own etcd.
	Etcd = "etcd"
	// State has what such a node remembers beside that.
	State = "member.json"
	// Witness is that of a node with an outside etcd.
	Witness = "witness"
	// Staged holds a backup's metadata until a cluster has been founded on it.
	Staged = "restore.cbor"
)
