package title

// A Lack says why a title has no last resort. It tells nothing of the title, which may be under embargo.
type Lack string

// The lacks, in words for an operator.
const (
	LackAsking  Lack = "an earlier release published it: run `roadside last-resort`"
	LackWish    Lack = "it was published with --last-resort=false"
	LackFFmpeg  Lack = "its publisher had no ffmpeg with x264 and x265: run `roadside last-resort` where there is one"
	LackKey     Lack = "it is encrypted, and the key is not in the package"
	LackCodec   Lack = "its picture is not H.264 or HEVC in MPEG-TS or MP4"
	LackMixing  Lack = "no smaller picture would mix with its own: `roadside last-resort` says why"
	LackSuccess Lack = "encoding it failed: `roadside last-resort` tries again"
)

// maxLackBytes leaves room for a later release's words.
const maxLackBytes = 200
