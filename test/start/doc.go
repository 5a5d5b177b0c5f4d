// Package start times a view's start over cellular, on the shipped tablet program. bench/start.sh runs it.
package start
