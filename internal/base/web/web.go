// Package web holds the style sheet and the scripts that the operator's page and the planning
// report share. They load nothing else, and put users' text into a page only as text.
package web

import "embed"

// Files holds style.css, and the scripts view.js, map.js and chart.js, which load in that order.
//
//go:embed *.css *.js
var Files embed.FS
