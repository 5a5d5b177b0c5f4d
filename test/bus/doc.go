// Package bus has many players share one radio and one modem, through one tablet or through one each. The origin, the site
// and the tablets are real. Its tests run in virtual time, and bench/seats.sh runs the shipped tablet program on the clock.
package bus
