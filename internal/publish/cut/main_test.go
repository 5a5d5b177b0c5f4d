package cut

import (
	"os"
	"testing"

	"velmora.example/roadside.git/internal/publish/ffmpegtest"
)

func TestMain(m *testing.M) { os.Exit(ffmpegtest.Main(m)) }
