package link

// EditRefusals is for the tests of a whole tablet, which must see or move what the product never does.
func (l *Links) EditRefusals(edit func(*Refusals)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	edit(&l.refusals)
}
