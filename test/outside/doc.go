// Package outside checks the five promises as a user would see them. It runs the roadside binary by
// its documented commands, loads it, injects seeded faults, records what its own clients sent and
// got back, and judges that record.
//
// It shares nothing with the daemons' histories, their checker or the drill. Of the product it uses
// only the protocol clients, the stored formats, and the network namespaces.
package outside
