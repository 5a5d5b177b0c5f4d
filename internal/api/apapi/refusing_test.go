package apapi

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"velmora.example/roadside.git/internal/api/trust"
	"velmora.example/roadside.git/internal/media/chunk"
	"velmora.example/roadside.git/internal/model/bidding"
)

func TestAnAccessPointCountsAsRefusingUntilItSendsAByteOrIsNoLongerAsked(t *testing.T) {
	const refused, withdrawn, sent = 0, 1, 2
	overBoth(t, func(t *testing.T) {
		client, err := dialTo(t, trust.RoleAP, new(atomic.Bool), func(w http.ResponseWriter, r *http.Request) {
			request, _ := ReadChunkRequest(r)
			switch request.Request.Chunk.Index {
			case refused:
				Refuse(w, bidding.NotHeld)
			case withdrawn:
				request.Admit(w, Answer{}, 1)
				Withdraw(w, bidding.NotHeld)
			case sent:
				request.Admit(w, Answer{}, 1)
				_, _ = w.Write([]byte{0})
			}
		})
		require.NoError(t, err)
		ask := func(ctx context.Context, index int32) time.Duration {
			time.Sleep(time.Second)
			if delivery, err := client.Chunk(ctx, Ask{Request: bidding.Request{Chunk: chunk.ID{Index: index}}}); err == nil {
				_, _ = io.Copy(io.Discard, delivery)
				_ = delivery.Close()
			}
			return client.RefusingFor().Round(time.Second)
		}
		givenUp, cancel := context.WithCancel(t.Context())
		cancel()

		require.Zero(t, ask(t.Context(), refused))
		require.Equal(t, time.Second, ask(t.Context(), withdrawn))
		require.Equal(t, 2*time.Second, ask(t.Context(), refused))
		require.Equal(t, 2*time.Second, ask(givenUp, refused))
		require.Zero(t, ask(t.Context(), sent))
		require.Zero(t, ask(t.Context(), refused))
		require.Equal(t, time.Second, ask(t.Context(), refused))
		time.Sleep(refusalsForgottenAfter + time.Second)
		require.Zero(t, client.RefusingFor())
		require.Zero(t, ask(t.Context(), refused))
	})
}

func TestAnAccessPointWithNoIdleTimeDoesNotCountAsRefusing(t *testing.T) {
	const refused, withdrawn = 0, 1
	overBoth(t, func(t *testing.T) {
		client, err := dialTo(t, trust.RoleAP, new(atomic.Bool), func(w http.ResponseWriter, r *http.Request) {
			request, _ := ReadChunkRequest(r)
			if request.Request.Chunk.Index == refused {
				Refuse(w, bidding.BackhaulBusy)
				return
			}
			request.Admit(w, Answer{}, 1)
			Withdraw(w, bidding.RadioBusy)
		})
		require.NoError(t, err)
		for _, index := range []int32{refused, refused, withdrawn, withdrawn} {
			delivery, err := client.Chunk(t.Context(), Ask{Request: bidding.Request{Chunk: chunk.ID{Index: index}, Idle: true}})
			if err == nil {
				_, err = io.Copy(io.Discard, delivery)
				_ = delivery.Close()
			}
			require.Error(t, err)
			require.Zero(t, client.RefusingFor())
			time.Sleep(time.Second)
		}
	})
}
