package container

import (
	"errors"
	"fmt"

	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h264"
	"github.com/bluenviron/mediacommon/v2/pkg/codecs/h265"
)

// opening is the NAL units of a segment's first picture, sorted by their use.
type opening struct {
	sequence []byte   // the sequence parameter set
	hasPPS   bool     // a picture parameter set
	messages [][]byte // the bodies of SEI units
	// instant is set for an IDR picture. An open group's key frame leads to pictures that refer back.
	instant     bool
	dolbyVision bool
}

// readOpening takes NAL units that are not empty (H.264 table 7-1, H.265 table 7-1).
func readOpening(units [][]byte, hevc bool) (o opening) {
	for _, u := range units {
		if hevc {
			o.addHEVC(u)
		} else {
			o.addAVC(u)
		}
	}
	return o
}

func (o *opening) addAVC(u []byte) {
	switch h264.NALUType(u[0] & 0x1f) {
	case h264.NALUTypeSPS:
		o.sequence = u
	case h264.NALUTypePPS:
		o.hasPPS = true
	case h264.NALUTypeSEI:
		o.messages = append(o.messages, u[1:])
	case h264.NALUTypeIDR:
		o.instant = true
	}
}

func (o *opening) addHEVC(u []byte) {
	const header, dolbyVision = 2, 62
	switch h265.NALUType(u[0] >> 1 & 0x3f) {
	case h265.NALUType_SPS_NUT:
		o.sequence = u
	case h265.NALUType_PPS_NUT:
		o.hasPPS = true
	case h265.NALUType_PREFIX_SEI_NUT:
		o.messages = append(o.messages, from(u, header))
	case h265.NALUType_IDR_W_RADL, h265.NALUType_IDR_N_LP:
		o.instant = true
	case dolbyVision:
		o.dolbyVision = true
	}
}

// describePicture reads the NAL units of a segment's first picture, in H.264 or HEVC.
func (s *stream) describePicture(units [][]byte, hevc bool) error {
	o := readOpening(units, hevc)
	if o.sequence == nil || !o.hasPPS {
		return errors.New("doesn't begin with a key frame and its parameter sets")
	}
	read := readAVCSequence
	if hevc {
		read = readHEVCSequence
	}
	q, err := read(o.sequence)
	if err != nil {
		return fmt.Errorf("has a parameter set that can't be read: %w", err)
	}
	s.fresh = o.instant
	s.describeSequence(q)
	told := readMessages(o.messages)
	s.add("HDR metadata", told[seiMastering], told[seiLightLevel], told[seiTransfer], o.dolbyVision)
	s.add("rotation", told[seiOrientation])
	s.add("stereoscopic packing", told[seiPacking])
	s.add("closed captions or dynamic HDR metadata", told[seiRegistered])
	return nil
}

func (s *stream) describeSequence(q sequence) {
	s.width, s.height = q.width, q.height
	s.pixel = q.pixelShape()
	s.add("bit depth", q.lumaBits, q.chromaBits)
	s.add("chroma format", q.chroma)
	s.add("interlacing", q.interlaced)
	s.add("profile", q.profile)
	s.add("colour", q.colour, q.fullRange)
}

// sequence is what a sequence parameter set says of its pictures.
type sequence struct {
	width, height                int
	profile                      uint8
	lumaBits, chromaBits, chroma uint32
	interlaced, fullRange        bool
	// colour has the primaries, the transfer and the matrix.
	colour [3]uint8
	// shape is a row of table E-1, and ownShape the width and height where that row is 255.
	shape    uint8
	ownShape [2]uint16
}

var unspecifiedColour = [3]uint8{2, 2, 2}

func readAVCSequence(b []byte) (sequence, error) {
	var sps h264.SPS
	err := sps.Unmarshal(b)
	if err != nil {
		return sequence{}, err
	}
	q := sequence{
		width: sps.Width(), height: sps.Height(), profile: sps.ProfileIdc, interlaced: !sps.FrameMbsOnlyFlag, colour: unspecifiedColour,
		lumaBits: sps.BitDepthLumaMinus8, chromaBits: sps.BitDepthChromaMinus8, chroma: sps.ChromaFormatIdc,
	}
	const baseline, main, extended, quarterChroma = 66, 77, 88, 1
	if q.profile == baseline || q.profile == main || q.profile == extended { // These have no field for it.
		q.chroma = quarterChroma
	}
	v := sps.VUI
	if v == nil {
		return q, nil
	}
	q.shape, q.ownShape = v.AspectRatioIdc, [2]uint16{v.SarWidth, v.SarHeight}
	q.fullRange = v.VideoFullRangeFlag
	if v.ColourDescriptionPresentFlag {
		q.colour = [3]uint8{v.ColourPrimaries, v.TransferCharacteristics, v.MatrixCoefficients}
	}
	return q, nil
}

func readHEVCSequence(b []byte) (sequence, error) {
	var sps h265.SPS
	err := sps.Unmarshal(b)
	if err != nil {
		return sequence{}, err
	}
	q := sequence{
		width: sps.Width(), height: sps.Height(), profile: sps.ProfileTierLevel.GeneralProfileIdc, colour: unspecifiedColour,
		lumaBits: sps.BitDepthLumaMinus8, chromaBits: sps.BitDepthChromaMinus8, chroma: sps.ChromaFormatIdc,
	}
	v := sps.VUI
	if v == nil {
		return q, nil
	}
	q.shape, q.ownShape = v.AspectRatioIdc, [2]uint16{v.SarWidth, v.SarHeight}
	q.fullRange, q.interlaced = v.VideoFullRangeFlag, v.FieldSeqFlag
	if v.ColourDescriptionPresentFlag {
		q.colour = [3]uint8{v.ColourPrimaries, v.TransferCharacteristics, v.MatrixCoefficients}
	}
	return q, nil
}

// pixelShapes is table E-1 of both standards. Players take an unspecified shape to be square.
var pixelShapes = []float64{
	1, 1, 12. / 11, 10. / 11, 16. / 11, 40. / 33, 24. / 11, 20. / 11, 32. / 11, 80. / 33, 18. / 11, 15. / 11, 64. / 33, 160. / 99, 4. / 3, 3. / 2, 2,
}

func (q sequence) pixelShape() float64 {
	switch {
	case int(q.shape) < len(pixelShapes):
		return pixelShapes[q.shape]
	case q.ownShape[0] > 0 && q.ownShape[1] > 0:
		return float64(q.ownShape[0]) / float64(q.ownShape[1])
	}
	return 1
}

// The SEI messages that a display keeps (annex D of both standards).
const (
	seiRegistered  = 4
	seiPacking     = 45
	seiOrientation = 47
	seiMastering   = 137
	seiLightLevel  = 144
	seiTransfer    = 147
)

// readMessages gives the payloads of SEI messages by their type. Of registered data, which changes with
// each picture, it gives only the country and provider.
func readMessages(bodies [][]byte) map[int]string {
	const providerBytes = 3
	told := map[int]string{}
	for _, body := range bodies {
		f := &fields{rest: h264.EmulationPreventionRemove(body)}
		for len(f.rest) > 1 { // The last byte is padding.
			kind := f.escaped()
			size := min(f.escaped(), len(f.rest))
			payload := f.rest[:size]
			f.rest = f.rest[size:]
			if kind == seiRegistered {
				payload = payload[:min(size, providerBytes)]
			}
			told[kind] += string(payload)
		}
	}
	return told
}

// escaped reads a number that is a sum of bytes, up to the first below 255.
func (f *fields) escaped() (n int) {
	for {
		b := int(f.next(1))
		n += b
		if b < 0xff {
			return n
		}
	}
}
