package scenario

import (
	"fmt"

	"velmora.example/roadside.git/internal/base/draw"
)

// TabletBytes gives all that the tablet of a vehicle, by its number, may hold.
func (p *Physics) TabletBytes(vehicle int) int64 {
	if len(p.TabletMixGB) == 0 {
		return int64(p.TabletGB * 1e9)
	}
	pick := int(draw.Seed(1).Item(vehicle).Share() * float64(len(p.TabletMixGB)))
	return int64(p.TabletMixGB[pick] * 1e9)
}

func (p *Physics) checkTabletMix() error {
	for _, size := range p.TabletMixGB {
		if size > p.TabletGB || size*1e9 < float64(p.ChunkBytes) {
			return fmt.Errorf("tablet_mix_gb has %v, and each size must be from one chunk to tablet_gb, which is %v", size, p.TabletGB)
		}
	}
	return nil
}
