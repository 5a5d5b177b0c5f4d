package cli

import (
	"errors"
	"fmt"
	"os"

	"github.com/spf13/pflag"

	"velmora.example/roadside.git/internal/sim"
)

// stockFlags carry the tablets' stocks from one run of the simulator to the next.
type stockFlags struct {
	empty     bool
	from, out string
}

func (s *stockFlags) add(f *pflag.FlagSet) {
	f.BoolVar(&s.empty, "empty-stocks", false, "start with nothing in the tablets' own stocks")
	f.StringVar(&s.from, "stocks-from", "", "start from the tablets' stocks in this `file`, which --stocks-out wrote")
	f.StringVar(&s.out, "stocks-out", "", "write the tablets' stocks to this `file` at the end")
}

// read gives nil for full stocks.
func (s *stockFlags) read() (*sim.Stocks, error) {
	switch {
	case s.empty && s.from != "":
		return nil, errors.New("give --empty-stocks or --stocks-from, not both")
	case s.empty:
		return new(sim.Stocks), nil
	case s.from == "":
		return nil, nil
	}
	encoded, err := os.ReadFile(s.from)
	if err != nil {
		return nil, err
	}
	stocks, err := sim.DecodeStocks(encoded)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", s.from, err)
	}
	return stocks, nil
}

func (s *stockFlags) write(stocks *sim.Stocks) error {
	if s.out == "" {
		return nil
	}
	encoded, err := stocks.Encode()
	if err != nil {
		return err
	}
	return os.WriteFile(s.out, encoded, 0o644)
}
