package cut

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"os"
)

// asfProperties begins the part of a WMV's header that has the file's size and flags.
const asfProperties = "\xa1\xdc\xab\x8c\x47\xa9\xcf\x11\x8e\xe4\x00\xc0\x0c\x20\x53\x65"

// checkASFSize refuses a WMV that is shorter than it says. ffprobe hides that, and guesses a length from what is there.
func checkASFSize(path string) error {
	const searched, sizeAt, flagsAt, broadcast = 1 << 20, 40, 88, 1
	f, err := os.Open(path)
	if err != nil {
		return err
	}
	defer f.Close()
	head, err := io.ReadAll(io.LimitReader(f, searched))
	at := bytes.Index(head, []byte(asfProperties))
	if at < 0 || len(head) <= at+flagsAt || head[at+flagsAt]&broadcast != 0 {
		return err
	}
	size, err := f.Seek(0, io.SeekEnd)
	if whole := binary.LittleEndian.Uint64(head[at+sizeAt:]); err == nil && uint64(size) < whole {
		return damage{fmt.Errorf("it has %d bytes, and its header gives %d: is it only half copied?", size, whole)}
	}
	return err
}
