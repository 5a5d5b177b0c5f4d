// Package hlsjs holds hls.js, the unmodified player of the passenger's page, the demo's and a drill's browsers.
package hlsjs

import "embed"

// Files holds hls.min.js and its LICENSE.
//
//go:embed hls.min.js LICENSE
var Files embed.FS
