// Package players tests the tablet with unmodified players: hls.js and Shaka in Chromium, and mpv. Each
// plays one film through a real tablet and straight from nginx, over equal cellular links, and is
// judged by what it shows. The long form, behind -full, gives the figures in docs/performance/tablet.md.
package players
