package scenario

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"reflect"
	"slices"
	"strings"

	"velmora.example/roadside.git/internal/base/strictjson"
	"velmora.example/roadside.git/internal/base/table"
)

// Reference gives the physics of the real city, which are the defaults of city.json. It has no
// scored window.
func Reference() Physics {
	return Physics{
		ChunkBytes: 3_000_000, ChunkS: 4,
		StorageGB: 200, BackhaulMbps: 20,
		RadioLinkMbps: 60, RadioAPMbps: 150, JoinS: 1,
		CellularLinkMbps: 12, CellularDistrictMbps: 1000, OriginMbps: 300_000,
		RadioRTTMs: 10, BackhaulRTTMs: 30, CellularRTTMs: 60,
		TabletGB: 2, StartupS: 2,
	}
}

// OnStreet gives the links that we expect of a street: one shared channel whose rate varies with distance, and a
// slower join. Its rates are the best ones, of which each contact is to get its own shares.
func (p Physics) OnStreet() Physics {
	p.RadioProfile = []float64{0.25, 0.5, 0.85, 1, 1, 0.85, 0.5, 0.25}
	p.RadioLinkMbps = p.RadioAPMbps
	p.CellularLinkMbps, p.JoinS = 24, 2
	return p
}

// WithLadder gives each title three more renditions, each half the size of the last.
func (p Physics) WithLadder() Physics {
	p.Ladder = []float64{1, 0.5, 0.25, 0.125}
	return p
}

// UsualLastResort is about 190 kbps of the reference chunk's 6 Mbps.
const UsualLastResort = 1.0 / 32

// Scaled gives the same physics for chunks of another size: every disk holds as many chunks, and
// every link moves as many a second.
func (p Physics) Scaled(chunkBytes int64) Physics {
	for _, value := range []*float64{
		&p.StorageGB, &p.BackhaulMbps, &p.RadioLinkMbps, &p.RadioAPMbps,
		&p.CellularLinkMbps, &p.CellularDistrictMbps, &p.OriginMbps, &p.TabletGB, &p.ProcessorMbps,
	} {
		*value = *value * float64(chunkBytes) / float64(p.ChunkBytes)
	}
	p.TabletMixGB = slices.Clone(p.TabletMixGB)
	for i := range p.TabletMixGB {
		p.TabletMixGB[i] = p.TabletMixGB[i] * float64(chunkBytes) / float64(p.ChunkBytes)
	}
	p.ChunkBytes = chunkBytes
	return p
}

// Validate names the first key whose value makes no sense.
func (p Physics) Validate() error {
	for _, key := range []struct {
		name      string
		value     float64
		mayBeZero bool
	}{
		{"chunk_bytes", float64(p.ChunkBytes), false},
		{"chunk_s", p.ChunkS, false},
		{"storage_gb", p.StorageGB, true},
		{"backhaul_mbps", p.BackhaulMbps, true},
		{"radio_link_mbps", p.RadioLinkMbps, false},
		{"radio_ap_mbps", p.RadioAPMbps, false},
		{"join_s", p.JoinS, true},
		{"cellular_link_mbps", p.CellularLinkMbps, true},
		{"processor_mbps", p.ProcessorMbps, true},
		{"cellular_district_mbps", p.CellularDistrictMbps, true},
		{"origin_mbps", p.OriginMbps, false},
		{"radio_rtt_ms", p.RadioRTTMs, true},
		{"backhaul_rtt_ms", p.BackhaulRTTMs, true},
		{"cellular_rtt_ms", p.CellularRTTMs, true},
		{"tablet_gb", p.TabletGB, false},
		{"startup_s", p.StartupS, true},
		{"score_from_s", p.ScoreFromS, true},
		{"score_to_s", p.ScoreToS, true},
	} {
		if !key.mayBeZero && !(key.value > 0) {
			return fmt.Errorf("%s is %v, and must be above 0", key.name, key.value)
		}
		if !(key.value >= 0) {
			return fmt.Errorf("%s is %v, and must not be negative", key.name, key.value)
		}
	}
	if p.ScoreToS > MaxSeconds {
		return fmt.Errorf("score_to_s is %.0f, and must be at most %d: it counts seconds from the start of the run", p.ScoreToS, MaxSeconds)
	}
	if p.RangeM != 0 && !(p.RangeM >= 20 && p.RangeM <= 1000) {
		return fmt.Errorf("range_m is %v, and must be from 20 to 1000", p.RangeM)
	}
	if float64(p.ChunkBytes) > p.TabletGB*1e9 {
		return fmt.Errorf("tablet_gb is %v, which is too small for one chunk of %d bytes", p.TabletGB, p.ChunkBytes)
	}
	return errors.Join(p.checkProfile(), p.checkLadder(), p.checkTabletMix())
}

// LoadPhysics reads a city.json. A missing key takes its reference value, and unknown keys are ignored.
func LoadPhysics(path string) (Physics, error) { return Reference().Overlaid(path) }

// Overlaid gives the physics with the keys that a city.json has.
func (p Physics) Overlaid(path string) (Physics, error) {
	file, err := table.Open(path)
	if err != nil {
		return Physics{}, err
	}
	defer file.Close()
	physics, err := p.decode(file)
	if err != nil {
		return Physics{}, fmt.Errorf("%s: %w", path, err)
	}
	return physics, nil
}

func (p Physics) decode(r io.Reader) (Physics, error) {
	const mostBytes = 16 << 20
	text, err := io.ReadAll(io.LimitReader(table.Decode(r), mostBytes))
	if err != nil {
		return Physics{}, err
	}
	for _, pair := range nearMisses(text) {
		slog.Warn("a key of the physics is not used", "key", pair[0], "perhaps", pair[1])
	}
	p.RadioProfile, p.Ladder, p.TabletMixGB = slices.Clone(p.RadioProfile), slices.Clone(p.Ladder), slices.Clone(p.TabletMixGB) // They are decoded in place.
	// Other programs write chunk_bytes as 3e6 or 3000000.0, which an integer field refuses.
	loose := struct {
		Physics
		ChunkBytes float64 `json:"chunk_bytes"`
	}{p, float64(p.ChunkBytes)}
	if err := strictjson.UnmarshalKnown(text, &loose); err != nil {
		if wrong, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && wrong.Field != "" {
			wanted := "a number"
			if wrong.Type.Kind() == reflect.Slice {
				wanted = "a list of numbers"
			}
			return Physics{}, fmt.Errorf("%s must be %s, not a %s", strings.TrimPrefix(wrong.Field, "Physics."), wanted, wrong.Value)
		}
		if !json.Valid(text) || !bytes.HasPrefix(bytes.TrimSpace(text), []byte("{")) {
			return Physics{}, fmt.Errorf("not a JSON object: %w", err)
		}
		return Physics{}, err
	}
	if loose.ChunkBytes > maxChunkBytes || loose.ChunkBytes != float64(int64(loose.ChunkBytes)) {
		return Physics{}, fmt.Errorf("chunk_bytes is %v, and must be a whole number up to %d", loose.ChunkBytes, maxChunkBytes)
	}
	loose.Physics.ChunkBytes = int64(loose.ChunkBytes)
	return loose.Physics, loose.Validate()
}
