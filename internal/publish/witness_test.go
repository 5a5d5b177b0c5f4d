package publish

import (
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
)

// when does something as a title's step first begins.
func when(name string, step Step, do func()) Progress {
	once := sync.OnceFunc(do)
	return func(of string, begun Step, _ int64) func(int64) {
		if of == name && begun == step {
			once()
		}
		return func(int64) {}
	}
}

func TestAPackageThatIsReplacedMeanwhileIsRefusedAndHoldsUpNoOther(t *testing.T) {
	const asPublished = "changed while it was being published"
	replace := func(segment string) error {
		if err := os.WriteFile(segment+".new", []byte("a longer encode"), 0o600); err != nil {
			return err
		}
		return os.Rename(segment+".new", segment)
	}
	for _, c := range []struct {
		step   Step
		change func(segment string) error
		cause  string
	}{{Reading, replace, asPublished}, {Sending, replace, asPublished}, {Sending, os.Remove, "is missing"}} {
		dir, origin := night(t, 5), newOrigin()
		progress := when("0", c.step, func() { require.NoError(t, c.change(filepath.Join(dir, "0", "0.bin"))) })
		results, failures, err := release(t, Publisher{Origin: origin, Progress: progress}, dir)
		require.NoError(t, err)
		require.ErrorContains(t, failures["0"], c.cause)
		require.NotContains(t, origin.titles, "0")
		require.Len(t, results, 4)
	}
}

func TestAVideoThatIsDeliveredAgainMeanwhileLeavesNothingToTrust(t *testing.T) {
	t.Parallel()
	item := Item{Name: "film", Source: video(t, "film.ts")}
	whole, err := os.ReadFile(item.Source)
	require.NoError(t, err)
	origin := newOrigin()
	p := Publisher{Origin: origin, Work: t.TempDir(), Progress: when("film", Cutting, func() {
		require.NoError(t, os.Truncate(item.Source, int64(len(whole)/3)))
	})}
	_, err = p.Publish(t.Context(), item)
	require.ErrorContains(t, err, "changed while it was being published")

	require.NoError(t, os.WriteFile(item.Source, whole, 0o600))
	_, err = p.Publish(t.Context(), item)
	require.NoError(t, err)
	require.Len(t, origin.titles["film"].Tracks[0].Chunks, 3)
}
