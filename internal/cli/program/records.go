package program

import (
	"errors"
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"velmora.example/roadside.git/internal/model/activity"
	"velmora.example/roadside.git/internal/model/history"
)

// Records are the files in which an access point or a tablet writes down what it does.
type Records struct {
	// History and Activity are set within Around, each only if its flag was given.
	History  history.Sink
	Activity *activity.Writer

	historyPath, activityPath string
	files                     []io.Closer
}

// AddFlags gives a command --history and --activity.
func (r *Records) AddFlags(cmd *cobra.Command) {
	cmd.Flags().StringVar(&r.historyPath, "history", "", "append events for roadside check to this `file`")
	cmd.Flags().StringVar(&r.activityPath, "activity", "", "append a line of JSON to this `file` for each transfer")
}

func (r *Records) open() error {
	if r.historyPath != "" {
		writer, err := history.Append(r.historyPath)
		if err != nil {
			return fmt.Errorf("--history: %w", err)
		}
		r.History = writer.Record
		r.files = append(r.files, writer)
	}
	if r.activityPath != "" {
		writer, err := activity.Append(r.activityPath)
		if err != nil {
			return fmt.Errorf("--activity: %w", err)
		}
		r.Activity = writer
		r.files = append(r.files, writer)
	}
	return nil
}

// close gives any error in writing the files.
func (r *Records) close() (err error) {
	for _, file := range r.files {
		err = errors.Join(err, file.Close())
	}
	return err
}

// Around opens the files, runs a command, and closes them.
func (r *Records) Around(run func(*cobra.Command) error) func(*cobra.Command, []string) error {
	return func(cmd *cobra.Command, _ []string) error {
		err := r.open()
		if err == nil {
			err = run(cmd)
		}
		return errors.Join(err, r.close())
	}
}
