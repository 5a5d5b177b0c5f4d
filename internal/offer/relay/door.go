package relay

// OpenWrt's firewall passes 25 new connections a second, after 50 at once, and drops the rest, tablets' too. Neighbours may have
// under half of those. That is still ten times what an uplink can serve.
const mostKnocks, knockBurst = 10, 25

// spareSeconds is how long a holder that is swamped is not asked, while the origin can stand in. In a large city, each
// site asks even the most wanted one only every few minutes.
const spareSeconds = 600

// A Door counts the new connections that neighbours make to a holder. The zero value has had none.
type Door struct{ knocks, at float64 }

// Knock counts some.
func (d *Door) Knock(now, count float64) {
	d.knocks, d.at = min(d.left(now)+count, 2*knockBurst), now
}

// Swamped reports whether those who are refused are to spare the holder.
func (d *Door) Swamped(now float64) bool { return d.left(now) > knockBurst }

func (d *Door) left(now float64) float64 { return max(d.knocks-(now-d.at)*mostKnocks, 0) }
