// Package origin is one node of the origin, which keeps the titles and never loses one that it
// has acknowledged.
package origin
